"""W367: A payment with a right time spends two that are dated ahead: one by less than half a `ttl`, and one by more. A restart doubles it and its descendants.

It crosses without the second, and inherits the first one's stamp. A bridge that restarts takes that stamp for a hostile peer's, and so wraps
it again, now with both parents. There is one bridge and no partition. In the control it does not restart. With --defaults the times are the usual ones.
"""

import sys
import time

from bridging import BRIDGE_NODE, Legacy, carriers, payment, start_bridge
from harness import CONTROL, Node, need, now, say, until

ttl, error, lead = (7200, 120, 600) if "--defaults" in sys.argv else (60, 2, 28)
legacy, node = Legacy(), Node("node", "--ttl", f"{ttl}s", "--max-clock-error", f"{error}s", program=BRIDGE_NODE).start()
bridge = start_bridge(node.api, legacy.address)
parents = [payment(now() + 1000 * it) for it in (lead, ttl // 2 + error + 3)]
child = payment(now(), parents)
legacy.pay(*parents, child, grandchild := payment(now(), [child]))
need(until(lambda: carriers(node, grandchild)))
time.sleep(error + 4)
if not CONTROL:
    bridge.kill()
    start_bridge(node.api, legacy.address)
until(lambda: len(carriers(node, grandchild)) > 1, 35 if "--defaults" in sys.argv else 8, 0.2)
counts = [len(carriers(node, it)) for it in (child, grandchild)]
say("transactions in the pool for the child and the grandchild:", counts)
sys.exit(0 if counts == [1, 1] else 1)
