"""N121: A node under `--max-upload` has one peer with room, and one full peer that alone leads to a far node. Its load takes 88% of
the cap, so the far node's circuit gets the rest. The node never says `busy`, and the far node falls behind without end.

With --control the middle node has room.
"""

import os
import sys

from crossing import PLAIN, SMALL, fill, offer, p99
from harness import CONTROL, Node

middle = Node("middle", *(PLAIN if CONTROL else SMALL), listens=True).start()
near = Node("near", *PLAIN, listens=True).start()
origin = Node("origin", *PLAIN, "--max-upload", "200kB", middle, near).start()
far = Node("far", *PLAIN, middle).start()
fill([] if CONTROL else [middle])
sys.exit(int(p99(far, offer(origin, far, 100, lambda _: int(os.environ.get("EACH", "44"))), 30) > 15))
