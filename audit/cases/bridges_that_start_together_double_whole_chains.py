"""W298: Two bridges that start a moment apart double a whole chain, if it began over half a `ttl` ago. Nothing fails.

Six nodes in a row, 60 ms apart there and back, have a bridge at each end. The legacy pool has a wallet's chain: a payment every
100 ms around the age of half a `ttl`, and then 200 of the last minute. In the control the first part is a minute younger.
"""

import base64
import collections
import json
import sys
import time

from bridging import BRIDGE_NODE, Legacy, payment, start_bridge
from delay import Line
from harness import CONTROL, NODES, Node, need, now, until

Line.delay_s = 0.03
Node("node", "--no-discovery", listens=True, program=BRIDGE_NODE).start()
for _ in range(5):
    Node("node", Line(lambda to=NODES[-1].address: to), "--no-discovery", listens=True, program=BRIDGE_NODE).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
legacy, chain = Legacy(), list[bytes]()
edge_ms = now() - 3_600_000 + (60_000 if CONTROL else 0)
for time_ms in [*range(edge_ms, edge_ms + 4000, 100), *range(now() - 60_000, now(), 300)[:200]]:
    chain.append(payment(time_ms, chain[-1:]))
legacy.pay(*chain)
time.sleep(1)
for node in (NODES[0], NODES[-1]):
    start_bridge(node.api, legacy.address)
    time.sleep(0.2)
time.sleep(25)
lines = NODES[1].ask("/v1/admissions?follow=false&partial=true&bodies=true")[1].splitlines()
bodies = [base64.b64decode(json.loads(line)["body"]) for line in lines]
counts = collections.Counter(body[10 + 40 * body[9] :] for body in bodies)
fresh = collections.Counter(counts[it] for it in chain[-200:])
need(not fresh[0], "the fresh payments have not all crossed")
print(f"{200 - fresh[1]} of the 200 payments of the last minute have more than one transaction")
sys.exit(int(fresh[1] < 200))
