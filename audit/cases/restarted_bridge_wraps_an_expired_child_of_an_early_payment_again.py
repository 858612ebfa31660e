"""W368: A child of a payment that was dated far ahead crosses without it, and expires. A bridge that restarts then makes a second transaction of it.

The legacy node, here the stand-in, still has both. By now the parent is recent, so the child inherits its stamp and lives again.
There is one bridge and no partition, and the child's time is right. In the control the bridge does not restart.
"""

import base64
import json
import sys
import time

from bridging import BRIDGE_NODE, Legacy, carriers, payment, start_bridge
from harness import BINARY, CONTROL, ROOT, Node, need, now, say, spawn, until

legacy, node = Legacy(), Node("node", "--ttl", "20s", "--max-clock-error", "2s", program=BRIDGE_NODE).start()
spawn(BINARY, "watch", "--json", "--api", node.api, stdout=(ROOT / "feed").open("w"))
bridge = start_bridge(node.api, legacy.address)
parent = payment(now() + 15_000)
legacy.pay(parent, child := payment(now(), [parent]))
need(until(lambda: carriers(node, child)))
need(until(lambda: not carriers(node, child), 40, 0.2))
if not CONTROL:
    bridge.kill()
    start_bridge(node.api, legacy.address)
time.sleep(5)
feed = map(json.loads, (ROOT / "feed").read_text().splitlines())
ids = [it["id"] for it in feed if base64.b64decode(it["payload"]) == child]
say("a ledger was given the child as", ids)
sys.exit(0 if len(ids) == 1 else 1)
