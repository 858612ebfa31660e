"""W372: A network of one has its pool's volume rolled back to a snapshot, while `state` and the rest of its folder stay. The pool has the same
tag, so the node logs nothing, and denies what it has accepted since. W349 and W357 notice only another tag, or a pool within the folder.

In the control the pool comes back empty.
"""

import shutil
import sys

from harness import CONTROL, ROOT, Node, make, say

node = Node("node").start()
node.pay(make())
node.stop()
shutil.copytree(node.pool, ROOT / "snapshot")
node.start().pay(payment := make())
node.kill() if "--kill" in sys.argv else node.stop()
node.pool.rename(ROOT / "latest")
if not CONTROL:
    (ROOT / "snapshot").rename(node.pool)
say("GET:", answer := node.start().get(payment), [it for it in node.log.read_text().splitlines() if " ERROR " in it])
sys.exit(int(answer == 404))
