"""L15: A node starts while a segment with the only copies is being copied back into its pool, under its own name.

It takes the file for a damaged segment, or for all that will come back, and destroys it before the rest is there.
Control: the copy ends before the start.
"""

import sys
import time

from harness import CONTROL, Node, make, say, until


def lost_from(node, is_struck):
    payments = node.start().accept([make() for _ in range(100)])
    node.stop()
    segment = max(node.segments(), key=lambda path: path.stat().st_size)
    whole = segment.read_bytes()
    segment.unlink()
    if is_struck:
        node.start()
        node.stop()
    reached = len(whole) if CONTROL else len(whole) // 2
    with open(segment, "wb", buffering=0) as copy:
        copy.truncate(len(whole))
        copy.write(whole[:reached])
        node.start()
        time.sleep(7)
        copy.write(whole[reached:])
    until(lambda: node.holds(payments[-1]), 20)
    return sum(not node.holds(it) for it in payments)


lost = [lost_from(Node(f"node-{is_struck}"), is_struck) for is_struck in (False, True)]
say(f"of 100 accepted payments, {lost[0]} are lost, and {lost[1]} if a run had found the file missing")
sys.exit(1 if any(lost) else 0)
