"""W298: Two bridges that start a moment apart double a whole chain, if the legacy node has forgotten its beginning.

Six nodes in a row, 60 ms apart there and back, have a bridge at each end. A wallet's chain has a payment every 100 ms around the age of
a `ttl`, at which the legacy node forgets them, and then 200 of the last minute. In the control the legacy node forgets nothing.
"""

import base64
import collections
import json
import sys
import time

from bridging import BRIDGE_NODE, payment, start_bridge, start_forgetful_legacy
from delay import Line
from harness import CONTROL, NODES, Node, need, now, until

TTL_MS = 7_200_000
Line.delay_s = 0.03
Node("node", "--no-discovery", listens=True, program=BRIDGE_NODE).start()
for _ in range(5):
    Node("node", Line(lambda to=NODES[-1].address: to), "--no-discovery", listens=True, program=BRIDGE_NODE).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
chain, edge_ms = list[bytes](), now() - TTL_MS
for time_ms in [*range(edge_ms - 1000, edge_ms + 240_000, 100), *range(now() - 60_000, now(), 300)[:200]]:
    chain.append(payment(time_ms, chain[-1:]))
legacy = start_forgetful_legacy(chain, 2 * TTL_MS if CONTROL else TTL_MS)


def count_carriers() -> collections.Counter[bytes]:
    lines = NODES[1].ask("/v1/admissions?follow=false&partial=true&bodies=true")[1].splitlines()
    bodies = [base64.b64decode(json.loads(line)["body"]) for line in lines]
    return collections.Counter(body[10 + 40 * body[9] :] for body in bodies)


for node in (NODES[0], NODES[-1]):
    start_bridge(node.api, legacy)
    time.sleep(0.2)
need(until(lambda: count_carriers()[chain[-1]], 90, 1), "the chain has not crossed")
time.sleep(30)
doubled = sum(count > 1 for count in count_carriers().values())
print(f"{doubled} of the {len(chain)} payments have more than one transaction")
sys.exit(int(doubled > 0))
