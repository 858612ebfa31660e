"""W339: A bridge passes over a payment dated an hour and 15 s ahead, and carries its child, which is dated 5 minutes ahead, and 10 descendants with right times.

It restarts 18 s later, and wraps all 11 a second time. In the control the child's time is right too.
"""

import sys
import time

from bridging import BRIDGE_NODE, Legacy, carriers, payment, start_bridge
from harness import CONTROL, Node, need, now, say, until

legacy, node = Legacy(), Node("node", "--max-clock-error", "10s", program=BRIDGE_NODE).start()
bridge = start_bridge(node.api, legacy.address)
legacy.pay(probe := payment(now()))
need(until(lambda: carriers(node, probe)))
parent = payment(now() + 3_615_000)
chain = [payment(now() + (0 if CONTROL else 300_000), [parent])]
for _ in range(10):
    chain.append(payment(now(), chain[-1:]))
legacy.pay(parent, *chain)
need(until(lambda: carriers(node, chain[-1])) and not carriers(node, parent))
time.sleep(18)
bridge.kill()
start_bridge(node.api, legacy.address)
need(until(lambda: carriers(node, parent), 60))
until(lambda: len(carriers(node, chain[-1])) > 1, 35, 0.5)
counts = [len(carriers(node, it)) for it in chain]
say("transactions for each:", counts)
sys.exit(0 if set(counts) == {1} else 1)
