"""H106: A running bridge exits for good if its node restarts while the legacy node has no second slot for some seconds.

In the control the slot is free.
"""

import sys
import time

from bridging import BRIDGE_NODE, LOG, Legacy, carriers, payment, start_bridge
from harness import CONTROL, Node, Proxy, need, now, until

node, legacy = Node("node", program=BRIDGE_NODE).start(), Legacy()
slots = 1000


def grant() -> str | None:
    global slots
    slots -= 1
    return legacy.address if slots >= 0 else None


def crosses() -> bool:
    legacy.pay(new := payment(now()))
    return until(lambda: carriers(node, new), 10, 0.1)


bridge = start_bridge(node.api, Proxy(grant).address)
need(crosses(), "the first payment has not crossed")
time.sleep(1)
if not CONTROL:
    slots = 1
node.stop()
time.sleep(3)
node.start()
time.sleep(8)
slots = 1000
has_crossed = crosses()
print(LOG.read_text(), end="")
print(f"after the outage: crossed {has_crossed}, and the bridge's exit status is {bridge.poll()}")
sys.exit(int(not has_crossed))
