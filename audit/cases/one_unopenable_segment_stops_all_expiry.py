"""H1212: One segment cannot be opened from just before it expires. A peer has all of it.

The other segments must still be deleted as they expire, so that the node goes on accepting. `--control` has no fault.
"""

import struct
import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

FLAGS = ["--ttl", "12s", "--max-clock-error", "2s"]

bad = ROOT / "bad"
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, "--max-pool-size", "32MiB", peer)
node.environment.update(LD_PRELOAD=compile_library("bad_inode"), BAD_INODE=str(bad))
need(until(node.start().is_ready))
began, payments = time.time(), [make(size=8000) for _ in range(5)]
for it in payments:
    node.pay(it)
time.sleep(began + 11 - time.time())
segment = next(it for it in node.segments() if payments[2] in it.read_bytes())
if not CONTROL:
    bad.write_bytes(struct.pack("q", segment.stat().st_ino))
time.sleep(4)

accepted = []
for _ in range(50):
    accepted.append(len(node.accepted([make(size=50_000) for _ in range(20)])))
    time.sleep(1)
say(f"{sum(accepted[-10:])} of the last 200 were accepted, beside {len(node.segments())} segments")
sys.exit(sum(accepted[-10:]) < 180)
