"""W2022. A machine comes up with its clock 30 minutes behind and without its pool, as when the volume is not mounted.
The clock is then put right. The node's earlier peer is away, and it links to a new one.
While `pool-has-vanished` is there, it must deny nothing that the pool held.

Files get the kernel's time, so that stands for the stale clock, and the true time is 30 minutes later.
With --control no clock is wrong.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, make, need, now, say, until

TRUE_MS = 0 if CONTROL else 1_800_000
nodes = node, peer, newcomer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer", "newcomer")]
for it in nodes:
    it.set_clock_error(TRUE_MS)
peer.start()
node.start(peer)
need(until(node.is_ready))
payments = node.accept([make(created=now() + TRUE_MS) for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)

node.pool.rename(ROOT / "unmounted")
node.set_clock_error(0).start(newcomer)
time.sleep(2)
node.set_clock_error(TRUE_MS)
newcomer.start()
is_denied = until(lambda: node.get(payments[0]) == 404, 30, 0.5)
need((node.folder / "pool-has-vanished").exists(), "no mark")
digest = node.json(f"/v1/digest?from_ms={int.from_bytes(payments[0][1:9])}")
say("GET:", node.get(payments[0]), "; a digest of their stamps counts", digest.get("count"), "of 100")
sys.exit(int(is_denied))
