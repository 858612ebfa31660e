"""W1866. A source brings payments from a client whose clock is a minute ahead, and is retired. The node's other
peer is fetching them over a thin line, and dies long before it has them all. The node is then killed, and one of them is damaged.
That peer had agreed on all stamps up to the present, and must not vouch alone.

With --control the client's clock is right.
"""

import json
import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, say, until
from thin_line import Line

node = Node("node", "--no-discovery", listens=True).start()
line = Line(lambda: node.address)
behind, source = Node("behind", "--no-discovery", line).start(), Node("source", "--no-discovery", node).start()
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, behind, source))))
behind.pay(make())
time.sleep(4)

line.rate = 150_000
payments = source.accept([make(size=2000, created=now() + (0 if CONTROL else 60_000)) for _ in range(2500)])
need(until(lambda: node.status()["transactions"] == len(payments) + 1))
time.sleep(2)
need(source.stop() == 0)
time.sleep(15)
held = {json.loads(it)["id"] for it in behind.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()}
behind.kill()
line.close()
line.rate = None
lacking = [it for it in payments if id_of(it) not in held]
need(len(lacking) > 200, "it was not behind")
time.sleep(3)

node.kill()
node.damage(lost := lacking[-20])
node.start()
behind.start()
until(lambda: node.get(lost) != 503, 45, 0.5)
say("the peer had lacked", len(lacking), "; GET:", answer := node.get(lost))
sys.exit(int(answer == 404))
