"""W331: A payer's clock is an hour and 5 s ahead, so both bridges pass its payment over. One restarts 8 s later, and then wraps it.

From then on the two wrap its children differently, though those have right times. In the control no bridge restarts.
"""

import sys
import time

from bridging import BRIDGE_NODE, Legacy, carriers, payment, start_bridge
from delay import Line
from harness import CONTROL, Node, need, now, until

legacy, first = Legacy(), Node("first", "--no-discovery", listens=True, program=BRIDGE_NODE).start()
line = Line(lambda: first.address)
line.delay_s = 0.05
second = Node("second", line, "--no-discovery", program=BRIDGE_NODE).start()
need(until(lambda: first.is_ready() and second.is_ready()))
bridges = [start_bridge(it.api, legacy.address) for it in (first, second)]
legacy.pay(probe := payment(now()))
need(until(lambda: carriers(first, probe) and carriers(second, probe)))
legacy.pay(parent := payment(now() + 3_605_000))
time.sleep(8)
if not CONTROL:
    bridges[1].kill()
    start_bridge(second.api, legacy.address)
    need(until(lambda: carriers(first, parent), 60))
time.sleep(20)
children = []
for _ in range(20):
    children.append(payment(now(), [parent]))
    legacy.pay(children[-1])
    time.sleep(0.5)
time.sleep(20)
counts = [len(carriers(first, it)) for it in children]
print("transactions for each child:", counts)
sys.exit(0 if set(counts) == {1} else 1)
