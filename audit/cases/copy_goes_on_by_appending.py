"""L15: A segment with the only copies is being copied back. The copy pauses, and opens the file again to append the rest.

By then the name is that of the mended segment, or of no file, so the rest lies at other offsets than it was written for.
Control: the copy does not pause.
"""

import sys
import time

from harness import CONTROL, Node, make, say, until


def lost_from(node, is_struck, pieces):
    payments = node.start().accept([make() for _ in range(1000)])
    node.stop()
    segment = max(node.segments(), key=lambda path: path.stat().st_size)
    whole = segment.read_bytes()
    segment.unlink()
    if is_struck:
        node.start()
        node.stop()
    size = len(whole) if CONTROL else len(whole) // pieces + 100
    segment.write_bytes(whole[:size])
    node.start()
    for start in range(size, len(whole), size):
        time.sleep(7)
        with open(segment, "ab") as copy:
            copy.write(whole[start : start + size])
    until(lambda: node.holds(payments[-1]), 20)
    return sum(not node.holds(it) for it in payments)


lost = [lost_from(Node("node"), *case) for case in ((False, 2), (False, 3), (True, 2))]
say(f"of 1000 accepted payments, {lost[0]} are lost, {lost[1]} with two pauses, and {lost[2]} if a run had found the file missing")
sys.exit(1 if any(lost) else 0)
