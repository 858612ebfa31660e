"""L15: A segment with the only copies is being copied back, and the copy pauses while the pool fills up.

The node removes the file for its room, and the rest is written to a file that has no name.
Control: the pool has room.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

SIZE = 16 << 20

node = Node("node", f"--max-pool-size={4 * SIZE if CONTROL else SIZE}")
payments = node.start().accept([make() for _ in range(1000)])
node.stop()
segment = max(node.segments(), key=lambda path: path.stat().st_size)
whole = segment.read_bytes()
segment.unlink()
with open(segment, "wb", buffering=0) as copy:
    copy.write(whole[: len(whole) // 2])
    node.start()
    deadline = time.time() + 60
    while node.status()["disk_bytes"] < SIZE * 7 // 8:
        need(time.time() < deadline, "the pool did not fill")
        node.submit(make(size=30_000))
    time.sleep(70)
    taken = sum(path.stat().st_blocks * 512 for path in node.pool.iterdir())
    copy.write(whole[len(whole) // 2 :])
until(lambda: node.holds(payments[-1]), 20)
lost = sum(not node.holds(it) for it in payments)
say(f"of 1000 accepted payments, {lost} are lost; the pool took {taken} bytes of {SIZE}")
sys.exit(1 if lost or (taken > SIZE and not CONTROL) else 0)
