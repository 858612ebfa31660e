"""T41: A full node notes what each peer has shown it, and does so anew after each restart.

That list lies beside the pool, and does not count towards --max-pool-size. Control: only the pool is measured.
"""

import contextlib
import sys
import time

from harness import CONTROL, Node, make, need, now, say, until

SIZE = 16 << 20


def taken():
    total = 0
    for path in (full.pool if CONTROL else full.folder).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


peers = [Node("peer", "--no-discovery", listens=True).start()]
peers += [Node("peer", "--no-discovery", peers[0], listens=True).start() for _ in range(7)]
full = Node("full", "--no-discovery", f"--max-pool-size={SIZE}", *peers).start()
for _ in range(40):
    peers[0].accept([make(size=6000, created=now() - 400 * age) for age in range(100)])
need(until(lambda: full.status()["disk_bytes"] > SIZE * 0.95), "the pool did not fill")
most = 0
for _ in range(12):
    deadline = time.time() + 3
    while time.time() < deadline:
        peers[0].pay(make())
        most = max(most, taken())
    full.stop()
    full.start()
say(f"it took {most} bytes of {SIZE}; the record has {(full.folder / 'state').stat().st_size}")
sys.exit(1 if most > SIZE else 0)
