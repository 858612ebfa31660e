"""N122: Two nodes with room are joined by five sites in a row. Each has four full listeners that are linked with each other, and one link
to the next site. The shortest way has ten full nodes, where 32 are promised.

With --control each site is a star: the same nodes and the same shortest way, but no loops.
"""

import os
import sys

from crossing import PLAIN, SMALL, fill, offer, p99
from harness import CONTROL, NODES, Node

origin = last = Node("origin", *PLAIN, listens=True).start()
for _ in range(int(os.environ.get("SITES", "5"))):
    site = [Node("entry", *SMALL, last, listens=True).start()]
    for _ in range(3):
        site.append(last := Node("full", *SMALL, *(site[:1] if CONTROL else site), listens=True).start())
far = Node("far", *PLAIN, last, listens=True).start()
fill(NODES[1:-1])
accepted_at = offer(origin, far, 40, lambda step: int(step % 10 == 0))
late = p99(far, accepted_at)
print(f"the far node: /readyz {far.ask('/readyz')[0]}, GET of the first payment {far.get(next(iter(accepted_at)))}")
sys.exit(int(late > 30))
