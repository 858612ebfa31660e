"""N132: N123 with loops: five sites in a row, each a triangle of full nodes. The origin has filled up too, just after it accepted ten payments.
The sizes of dead ends count up to 255 round a loop, so they guide nothing, and the far node does not get the payments.

With --control one link of each triangle is left out. SITES sets their number.
"""

import os
import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, NODES, Node, Proxy, make, need, say, until

row = [Node("far", *PLAIN, listens=True).start()]
for _ in range(int(os.environ.get("SITES", "5"))):
    row.append(Node("full", *SMALL, row[-1], listens=True).start())
    side = Node("side", *SMALL, row[-1], listens=True).start()
    Node("dialler", *SMALL, row[-1], *([] if CONTROL else [side])).start()
far, origin = row[0], Node("origin", *SMALL).start()
payments = origin.accept([make() for _ in range(10)])
fill(NODES[1:])
origin.stop()
way: list[str] = []
origin.start(Proxy(lambda: way[0] if way else None))
# For a second after its start a full node passes for one with room, and would draw circuits.
time.sleep(4)
way.append(row[-1].address)
need(until(lambda: origin.status()["peers"]["outbound"] == 1), "the origin has no link")
healed_at = time.time()
has_come = until(lambda: all(far.holds(it) for it in payments), 90, 1)
took = time.time() - healed_at
say(f"{'came' if has_come else 'had not come'} {took:.0f} s after the heal; /readyz {far.ask('/readyz')[0]}, GET {far.get(payments[0])}")
sys.exit(int(took > 30))
