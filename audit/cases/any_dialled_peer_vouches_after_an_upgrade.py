"""W2033. A node of 0.3.0 accepts payments, and its peer confirms them and is then away. The node is stopped for its upgrade,
and the file with those payments is lost. It dials a brand-new node, which has nothing, and that ends its doubt.

With --control the node has run this release from the start. $TIDEWIRE_0_3_0 is the earlier program.
"""

import os
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

first_program = BINARY if CONTROL else os.environ["TIDEWIRE_0_3_0"]
holder = Node("holder", "--no-discovery", listens=True).start()
newcomer = Node("newcomer", "--no-discovery", listens=True)
node = Node("node", "--no-discovery", holder, newcomer, listens=True, program=first_program).start()
need(until(lambda: node.get(make()) == 404))
payments = node.accept([make() for _ in range(100)])
time.sleep(4)
need(holder.stop() == 0 and node.stop() == 0)

(segment,) = (it for it in node.segments() if payments[50] in it.read_bytes())
segment.unlink()
newcomer.start()
node.program = BINARY
node.start()
until(lambda: node.get(payments[50]) != 503, 50, 0.5)
say("GET:", answer := node.get(payments[50]), node.status()["may_lack"])
sys.exit(int(answer == 404))
