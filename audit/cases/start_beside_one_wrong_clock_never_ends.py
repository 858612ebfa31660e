"""T186: Nodes that start together beside one listener whose clock is an hour out never catch up, so none gives a 404 or a digest.

In the control that listener starts once the other five are ready.
"""

import sys
import time

from harness import CONTROL, Node, make, need, until

*sound, wrong = nodes = [Node("node", listens=True) for _ in range(6)]
for node in sound:
    node.launch(*nodes)
need(not CONTROL or until(lambda: all(it.is_ready() for it in sound), 40), "the five are not ready")
wrong.set_clock_error(-3_600_000 * (8 if "--lifetime" in sys.argv else 1)).start(*nodes)
time.sleep(5)
refusing = lambda: sum(it.get(make()) != 404 or it.ask("/v1/digest")[0] != 200 for it in sound)
is_kept = until(lambda: not refusing(), 115, 1)
print(f"sound nodes that still refuse: {0 if is_kept else refusing()} of 5")
sys.exit(0 if is_kept else 1)
