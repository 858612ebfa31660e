"""W364: A network of one has an old copy of its pool in its folder (`cp -a pool pool.bak`). Later the pool vanishes, as when its volume is not
mounted. The copy has the same tag, and passes for the pool set aside. So there is no error and no `pool-has-vanished`, and the node
denies all that it has accepted from `max-clock-error` after the copy on (W349).

In the control the copy lies elsewhere.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, say

node = Node("node", "--max-clock-error", "1s").start()
node.pay(make())
node.stop()
shutil.copytree(node.pool, (ROOT if CONTROL else node.folder) / "pool.bak")
node.start()
time.sleep(3)
node.pay(payment := make())
node.stop()
node.pool.rename(ROOT / "unmounted")
node.pool.mkdir()
answer = node.start().get(payment)
errors = [it for it in node.log.read_text().splitlines() if " ERROR " in it]
say(f"GET: {answer}; marked: {(node.folder / 'pool-has-vanished').exists()}; errors: {errors}")
sys.exit(int(answer == 404))
