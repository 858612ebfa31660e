"""N120: A node's only peer is full, and passes on 200 kB a second. Clients offer 280 kB a second, in a burst every ten seconds.
The node never says `busy`, and what it accepts falls ever further behind.

With --control the same load comes evenly.
"""

import os
import sys

from crossing import PLAIN, SMALL, fill, offer, p99
from harness import CONTROL, Node

CAP, IS_OWN = ("--max-upload", "200kB"), "OWN_CAP" in os.environ
middle = Node("middle", *SMALL, *(() if IS_OWN else CAP), listens=True).start()
origin = Node("origin", *PLAIN, *(CAP if IS_OWN else ()), middle).start()
far = Node("far", *PLAIN, middle).start()
fill([middle])
sys.exit(int(p99(far, offer(origin, far, 160, lambda step: 70 if CONTROL else 1400 * (step % 100 < 5)), 100) > 20))
