"""N132: Two nodes with room are joined by 16 sites in a row, each a triangle of full listeners. The shortest way has 32 full nodes, which
are promised. A guided circuit takes any way that leads to room, not the shortest, so it runs out of hops.

With --control each site is a star: the same nodes and the same shortest way, but no loops. SITES and EACH set the shape.
"""

import os
import sys

from crossing import PLAIN, SMALL, fill, offer, p99
from harness import CONTROL, NODES, Node

origin = last = Node("origin", *PLAIN, listens=True).start()
for _ in range(int(os.environ.get("SITES", "16"))):
    site = [Node("entry", *SMALL, last, listens=True).start()]
    for _ in range(int(os.environ.get("EACH", "3")) - 1):
        site.append(last := Node("full", *SMALL, *(site[:1] if CONTROL else site), listens=True).start())
far = Node("far", *PLAIN, last, listens=True).start()
fill(NODES[1:-1])
accepted_at = offer(origin, far, 40, lambda step: int(step % 10 == 0))
late = p99(far, accepted_at)
print(f"the far node: /readyz {far.ask('/readyz')[0]}, GET of the first payment {far.get(next(iter(accepted_at)))}")
sys.exit(int(late > 30))
