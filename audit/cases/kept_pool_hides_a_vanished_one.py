"""W357: A network of one has started afresh, and its old pool still lies in its folder, as the runbook asks if that is damaged.
Later its present pool vanishes. It logs no error, leaves no `pool-has-vanished`, and denies what it has accepted (W349).

In the control the old pool has been removed.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, say

node = Node("node", "--max-clock-error", "2s").start()
node.pay(make())
node.stop()
aside = node.pool.rename(node.folder / "pool.1")
node.start()
if CONTROL:
    shutil.rmtree(aside)
time.sleep(5)
node.pay(payment := make())
node.stop()
node.pool.rename(ROOT / "volume")
node.pool.mkdir()
node.start()
time.sleep(1)
answer = node.get(payment)
say(f"GET: {answer}; logged: {'has gone' in node.log.read_text()}")
sys.exit(int(answer == 404))
