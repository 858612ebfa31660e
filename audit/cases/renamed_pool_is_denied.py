"""W365: A network of one has started afresh, and its old pool lies beside the new. The operator gives that a better name, in the same
folder. The node at once denies what it has accepted, though a restart has it doubt again. W348 watches only the paths of its start.

In the control the name stays.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say

node = Node("node").start()
node.pay(payment := make())
node.stop()
aside = node.pool.rename(node.folder / "pool.1799500000")
need(node.start().get(payment) != 404, "it denies from the start (W348)")
if not CONTROL:
    aside.rename(node.folder / "pool.keep-until-noon")
time.sleep(0.5)
say("GET:", answer := node.get(payment), "and a digest:", node.ask("/v1/digest"))
node.stop()
say("after a restart:", node.start().get(payment))
sys.exit(int(answer == 404))
