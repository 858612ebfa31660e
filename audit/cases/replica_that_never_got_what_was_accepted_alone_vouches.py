"""W2026. A node's only peer is away, and the node accepts payments alone. That peer comes back over a thin line, and dies long before it has
them. Another peer takes them all, which strikes them from the pledge, and is retired. The node is stopped cleanly, and one is damaged.
The first peer counts as having had all that was in the pool when it came back. It vouches alone, and the payment is denied.

With --control the first peer stays away until the end.
"""

import json
import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from thin_line import Line

node = Node("node", "--no-discovery", listens=True).start()
line = Line(lambda: node.address)
behind = Node("behind", "--no-discovery", line).start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, behind))))
node.pay(make())
time.sleep(4)
need(behind.stop() == 0)
time.sleep(2)
payments = node.accept([make(size=2000) for _ in range(1000)])

held: set[str] = set()
if not CONTROL:
    line.rate = 30_000
    behind.start()
    time.sleep(8)
    held = {json.loads(it)["id"] for it in behind.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()}
    behind.kill()
    line.close()
    line.rate = None
    time.sleep(3)
lacking = [it for it in payments if id_of(it) not in held]
need(len(lacking) > 500, "it was not behind")

holder = Node("holder", "--no-discovery", node).start()
need(until(lambda: holder.status()["transactions"] == len(payments) + 1))
time.sleep(8)
need(holder.stop() == 0 and node.stop() == 0)

node.damage(lost := lacking[-20])
node.start()
behind.start()
until(lambda: node.get(lost) != 503, 50, 0.5)
say("the peer had lacked", len(lacking), "; GET:", answer := node.get(lost), node.status()["may_lack"])
sys.exit(int(answer == 404))
