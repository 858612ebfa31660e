"""W341: W331 again, but the children, whose times are right, keep coming while the second bridge restarts and wraps their early parent.

Those whose wait at the first bridge ends just then become two transactions. In the control no bridge restarts.
"""

import base64
import json
import sys
import time

from bridging import BRIDGE_NODE, Legacy, carriers, payment, start_bridge
from delay import Line
from harness import CONTROL, Node, need, now, say, until

legacy, first = Legacy(), Node("first", "--no-discovery", listens=True, program=BRIDGE_NODE).start()
line = Line(lambda: first.address)
line.delay_s = 0.15
second = Node("second", line, "--no-discovery", program=BRIDGE_NODE).start()
need(until(lambda: first.is_ready() and second.is_ready()))
bridges = [start_bridge(it.api, legacy.address) for it in (first, second)]
legacy.pay(probe := payment(now()))
need(until(lambda: carriers(first, probe) and carriers(second, probe)))
legacy.pay(parent := payment(now() + 3_605_000))
children = []
for number in range(500):
    if number == 400 and not CONTROL:
        bridges[1].kill()
        start_bridge(second.api, legacy.address)
    children.append(payment(now(), [parent]))
    legacy.pay(children[-1])
    time.sleep(0.1)
need(until(lambda: carriers(first, children[-1]), 60, 0.5))
time.sleep(5)
lines = first.ask("/v1/admissions?follow=false&partial=true&bodies=true")[1].splitlines()
bodies = [base64.b64decode(json.loads(it)["body"]) for it in lines]
counts = [sum(body.endswith(it) for body in bodies) for it in children]
say(f"of 500 children, {counts.count(2)} are doubled and {counts.count(0)} missing")
sys.exit(0 if set(counts) == {1} else 1)
