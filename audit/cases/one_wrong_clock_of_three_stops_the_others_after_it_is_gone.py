"""T13: Three listeners have each other as seeds. One restarts with a clock 10 minutes ahead, and is killed 12 s later.

The two with right clocks, which are linked and agree, must accept again within 60 s. With --control its clock is right.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

nodes = [Node(name, "--no-discovery", listens=True) for name in ("right", "right", "wrong")]
*right, wrong = nodes
wrong.set_clock_error(0)
for node in nodes:
    node.flags += [it for it in nodes if it is not node]
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes)), "they are not ready")
time.sleep(5)
wrong.kill()
wrong.set_clock_error(0 if CONTROL else 600_000).start()
time.sleep(12)
answers = lambda: [(it.submit(make()), it.is_ready()) for it in right]
say("beside the wrong clock:", answers())
wrong.kill()
has_ended = until(lambda: set(answers()) == {("accepted", True)}, 60, 0.5)
say("after it has gone:", answers())
if not has_ended:
    wrong.set_clock_error(0).start()
    until(lambda: set(answers()) == {("accepted", True)}, 15, 0.5)
    say("after it is back with a right clock:", answers())
sys.exit(0 if has_ended else 1)
