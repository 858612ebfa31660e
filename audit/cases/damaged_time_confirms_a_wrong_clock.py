"""L35: One bit of the time in the file `state` is flipped, and the node starts with its clock three hours ahead.

It takes the damaged time for proof of that clock, and deletes what it had accepted.
Control: the file is not damaged.
"""

import sys

from harness import CONTROL, Node, make, say, until

node = Node("node").set_clock_error()
payments = node.start().accept([make() for _ in range(20)])
node.stop()
record = node.folder / "state"
digits = record.read_bytes()
if not CONTROL:
    record.write_bytes(digits.replace(b"reckoned 1", b"reckoned 3"))
segments = node.segments()
node.set_clock_error(wall_ms=3 * 3_600_000).start()
until(lambda: not any(segment.exists() for segment in segments), 3)
node.stop()
node.set_clock_error().start()
lost = sum(not node.holds(it) for it in payments)
say(f"of 20 accepted payments, {lost} are lost")
sys.exit(1 if lost else 0)
