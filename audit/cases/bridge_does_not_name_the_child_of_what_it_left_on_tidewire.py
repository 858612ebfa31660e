"""N1418: A payment on Tidewire is beyond the legacy network's limits. The bridge logs it, but not its child.

It sends the child on, and the legacy node drops that. So the child is left behind without a word. The other direction
names descendants. With --control the parent is within the limits, and both cross.
"""

import contextlib
import hashlib
import socket
import sys

import bridging
from harness import CONTROL, Node, id_of, make, now, say

node, legacy = Node("node", program=bridging.BRIDGE_NODE).start(), bridging.Legacy()
bridging.start_bridge(node.api, legacy.address)
stamp = now()
parent = bridging.payment(stamp, size=380 if CONTROL else 63_000)
child = bridging.payment(stamp, [parent])
carrier = node.pay(make([node.pay(make(created=stamp, payload=parent))], created=stamp, payload=child))
flooded = b""
with socket.create_connection(legacy.address.split(":"), 20) as link, contextlib.suppress(TimeoutError):
    while child not in flooded and (data := link.recv(1 << 20)):
        flooded += data
is_named = any(it in bridging.LOG.read_text() for it in (id_of(carrier), hashlib.sha256(child).hexdigest()))
say(f"the child has crossed: {child in flooded}. It is in the log: {is_named}")
sys.exit(0 if child in flooded or is_named else 1)
