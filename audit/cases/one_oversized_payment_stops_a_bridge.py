"""N125: One legacy payment of over 100,000 B ends the link at every start, so nothing behind it crosses while that pool has it.

The control's has 99,000 B, which is beyond the limits too.
"""

import sys

from bridging import BRIDGE_NODE, LOG, carriers, payment, start_bridge, start_forgetful_legacy
from harness import CONTROL, Node, now, until

node = Node("node", program=BRIDGE_NODE).start()
pool = [payment(now()), payment(now(), size=99_000 if CONTROL else 101_000), payment(now())]
start_bridge(node.api, start_forgetful_legacy(pool, 7_200_000))
is_kept = until(lambda: carriers(node, pool[2]), 30)
print("transactions for each:", [len(carriers(node, it)) for it in pool], LOG.read_text()[-130:])
sys.exit(0 if is_kept else 1)
