"""N123: N104's row of seven full listeners with three full diallers each, but the origin fills up too, just after it has accepted
ten payments. Circuits are guided only towards nodes with room, so the far node never gets them.

With --control the origin has room.
"""

import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, NODES, Node, make, need, say, until

row = [Node("far", *PLAIN, listens=True).start()]
for _ in range(7):
    row.append(Node("full", *SMALL, row[-1], listens=True).start())
    for _ in range(0 if "--no-diallers" in sys.argv else 3):
        Node("dialler", *SMALL, row[-1]).start()
far, origin = row[0], Node("origin", *(PLAIN if CONTROL else SMALL)).start()
payments = origin.accept([make() for _ in range(10)])
fill(NODES[1:-1] if CONTROL else NODES[1:])
origin.stop()
origin.start(row[-1])
need(until(lambda: origin.status()["peers"]["outbound"] == 1), "the origin has no link")
healed_at = time.time()
has_come = until(lambda: all(far.holds(it) for it in payments), 90, 1)
took = time.time() - healed_at
say(f"{'came' if has_come else 'had not come'} {took:.0f} s after the heal; /readyz {far.ask('/readyz')[0]}, digest {far.ask('/v1/digest')}")
sys.exit(int(took > 30))
