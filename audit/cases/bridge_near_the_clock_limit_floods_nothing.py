"""T324: A bridge's node has its clock 115 s out, which the network allows. The bridge imports every punctual payment, so none is flooded.

Its listener then only pulls, is behind for good, and vouches for no node that starts. Most of those payments must be submitted instead.
"""

import collections
import json
import sys
import time

from bridging import BRIDGE_NODE, Legacy, carriers, payment, start_bridge
from harness import Node, id_of, need, now, say, until


def ways(error_ms: int) -> collections.Counter[str]:
    legacy, node = Legacy(), Node("node", program=BRIDGE_NODE).set_clock_error(error_ms).start()
    start_bridge(node.api, legacy.address)
    payments = []
    for _ in range(20):
        legacy.pay(paid := payment(now()))
        need(until(lambda: carriers(node, paid)), "a payment did not cross")
        payments += carriers(node, paid)
        time.sleep(0.05)
    return collections.Counter(json.loads(node.ask(f"/v1/admin/traces/{id_of(it)}")[1])["hop"]["way"] for it in payments)


say("behind, and ahead:", found := [ways(error_ms) for error_ms in (-115_000, 115_000)])
sys.exit(int(any(it["submitted"] <= it["imported"] for it in found)))
