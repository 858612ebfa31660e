"""T209: A node's only seed is a balancer with three listeners, of which the operator has banned one. After a restart the first
dial leads to that one, and the node then leaves its seed alone for minutes.

In the control the first dial fails instead.
"""

import itertools
import sys
import time

from harness import CONTROL, Node, Proxy, make, need, say, until

first = Node("first", "--no-discovery", listens=True).start()
second, banned = (Node(name, "--no-discovery", first, listens=True).start() for name in ("second", "banned"))
turns = itertools.cycle([first.address, banned.address, second.address])
node = Node("node", "--no-discovery", Proxy(lambda: next(turns))).start()
need(until(node.is_ready))
need(node.ask(f"/v1/admin/bans?target={banned.status()['key']}", method="PUT")[0] == 204)
if CONTROL:
    banned.stop()
node.stop()
payment, began = node.start().pay(make()), time.time()
until(lambda: first.holds(payment), 200, 0.2)
say(f"the payment took {time.time() - began:.0f} s")
sys.exit(1 if time.time() - began > 30 else 0)
