"""W368: The other history. A payer's clock is over a `ttl` behind, and its payment spends a recent one. It inherits that stamp, and must cross."""

import sys

from bridging import BRIDGE_NODE, Legacy, carriers, payment, start_bridge
from harness import Node, need, now, until

legacy, node = Legacy(), Node("node", program=BRIDGE_NODE).start()
start_bridge(node.api, legacy.address)
legacy.pay(parent := payment(now()))
need(until(lambda: carriers(node, parent)))
legacy.pay(child := payment(now() - 3 * 3_600_000, [parent]))
sys.exit(0 if until(lambda: carriers(node, child), 45, 0.2) else 1)
