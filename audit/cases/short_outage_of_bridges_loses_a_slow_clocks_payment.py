"""N98: Bridges are down for a quarter of a `ttl`, and a payment from a clock that is a third of one behind never crosses. Its child does.

At the defaults that is 30 and 40 minutes. Here the `ttl` is 60 s. In the control the payer's clock is right.
"""

import sys
import time

from bridging import BRIDGE_NODE, LOG, Legacy, carriers, payment, start_bridge
from harness import CONTROL, Node, need, now, until

BEHIND_MS = 0 if CONTROL else 20_000
node, legacy = Node("node", "--ttl", "60s", "--max-clock-error", "2s", program=BRIDGE_NODE).start(), Legacy()
bridge = start_bridge(node.api, legacy.address)
legacy.pay(first := payment(now() - BEHIND_MS))
need(until(lambda: carriers(node, first), 5), "this payer's payments do not cross even without an outage")
bridge.kill()
bridge.wait()
legacy.pay(parent := payment(now() - BEHIND_MS), child := payment(now(), [parent]))
time.sleep(15)
start_bridge(node.api, legacy.address)
time.sleep(5)
counts = [len(carriers(node, it)) for it in (parent, child)]
print(LOG.read_text(), end="")
print(f"the parent and the child have {counts} transactions")
sys.exit(int(counts != [1, 1]))
