"""T13: Three listeners have each other as seeds. One restarts with a clock 10 minutes ahead, and is killed 12 s later.

The other two hear just what two wrong nodes would whose right peer has left. So they must accept nothing until it is back with a
right clock. With --control its clock is right, and they go on accepting.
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
has_accepted = until(lambda: any(code == "accepted" for code, _ in answers()), 20, 0.5)
say("after it has gone:", answers())
wrong.set_clock_error(0).start()
has_ended = until(lambda: set(answers()) == {("accepted", True)}, 30, 0.5)
say("after it is back with a right clock:", answers())
sys.exit(0 if has_accepted == CONTROL and has_ended else 1)
