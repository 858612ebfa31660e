"""W357: A network of one moves its pool aside, within its folder, and puts a backup in its place. It denies what it has accepted
since the backup, and logs nothing, though that lies beside it (W348). The two pools have the same tag.

In the control the new pool is empty.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, say

node = Node("node").start()
node.pay(make())
node.stop()
shutil.copytree(node.pool, ROOT / "backup")
node.start().pay(payment := make())
node.stop()
node.pool.rename(node.folder / "pool.1")
if not CONTROL:
    (ROOT / "backup").rename(node.pool)
node.start()
time.sleep(1)
say("GET:", answer := node.get(payment), [it for it in node.log.read_text().splitlines() if " INFO " not in it])
sys.exit(int(answer == 404))
