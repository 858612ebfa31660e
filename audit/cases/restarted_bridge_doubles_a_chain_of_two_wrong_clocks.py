"""W299: One bridge, restarted, wraps payments a second time, and without their parent.

A chain runs through a payer whose clock is a third of a `ttl` ahead, and one whose clock is a third behind. All of it crosses.
The bridge restarts once the second is over half a `ttl` old. In the control it restarts before that. The `ttl` is 60 s.
"""

import sys
import time

from bridging import BRIDGE_NODE, LOG, Legacy, carriers, payment, start_bridge
from harness import CONTROL, Node, need, now, until

node = Node("node", "--ttl", "60s", "--max-clock-error", "2s", program=BRIDGE_NODE).start()
legacy = Legacy()
bridge = start_bridge(node.api, legacy.address)
chain = [payment(now() + 20_000)]
for error_ms in (-20_000, 0, 0):
    chain.append(payment(now() + error_ms, chain[-1:]))
legacy.pay(*chain)
need(until(lambda: all(len(carriers(node, it)) == 1 for it in chain), 5), "the chain has not crossed")
time.sleep(1 if CONTROL else 11)
bridge.kill()
start_bridge(node.api, legacy.address)
time.sleep(4)
found = [[body[9] for body in carriers(node, it)] for it in chain]
print(LOG.read_text(), end="")
print(f"for each payment, the parent counts of the transactions that carry it: {found}")
sys.exit(int(found != [[0], [1], [1], [1]]))
