"""T196: OP1, RY4: a node that has never had a peer loses the empty file `state.complete`, and refuses every payment from then on.

With --control no file is lost.
"""

import sys

from harness import CONTROL, Node, make, say, until

node = Node("node").start()
node.pay(make())
node.stop()
if not CONTROL:
    (node.folder / "state.complete").unlink(missing_ok=True)
stuck = 0
for _ in range(2):
    node.start()
    if not until(lambda: node.submit(make()) == "accepted", 15, 0.2):
        say(node.status()["busy"])
        stuck += 1
    node.stop()
print(f"starts after which it stays busy: {stuck} of 2")
sys.exit(1 if stuck else 0)
