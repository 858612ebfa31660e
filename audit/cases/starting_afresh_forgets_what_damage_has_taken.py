"""W2029. Damage takes a payment whose other holder has gone. A new peer links, and the node rightly refuses to deny that payment.
The operator starts afresh by the runbook. The import exits with 3, so the old pool stays aside. Nothing has been given up.

With --control the node is only restarted.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until
from importing import run_import

node = Node("node", "--no-discovery", listens=True).start()
holder = Node("holder", "--no-discovery", node).start()
need(until(holder.is_ready))
payments = holder.accept([make() for _ in range(100)])
time.sleep(4)
need(holder.stop() == 0 and node.stop() == 0)
node.start()
need(until(lambda: any("-" in it.name for it in node.segments())), "no segment was sealed")
node.damage(lost := payments[50])
need(node.get(lost) == 503, "the damage was not met")
Node("newcomer", "--no-discovery", node).start()
time.sleep(15)
say("before:", node.get(lost))

need(node.stop() == 0)
if not CONTROL:
    node.pool.rename(node.folder / "pool.aside")
node.start()
if not CONTROL:
    need(run_import(node.folder / "pool.aside", node)[0] == 3, "the import has not objected")
is_denied = until(lambda: node.get(lost) == 404, 45, 0.5)
say("GET:", node.get(lost), "; a digest counts", node.json("/v1/digest").get("count"), "of 100")
sys.exit(int(is_denied))
