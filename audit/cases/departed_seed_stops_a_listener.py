"""T59: A node with a right clock stays `busy` for a lifetime after its wrong seed has gone, though all its peers confirm it.

A listener has three diallers and one seed. The seed's clock jumps 3 h, and its operator stops it.
With --control the seed is stopped without the jump.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

FLAGS = ["--no-discovery"]
seed = Node("seed", *FLAGS, listens=True).set_clock_error().start()
node = Node("node", *FLAGS, seed, listens=True).start()
diallers = [Node("dialler", *FLAGS, node).start() for _ in range(3)]
need(until(lambda: len(node.status()["links"]) == 4 and node.is_ready()))
time.sleep(12)
seed.set_clock_error(0 if CONTROL else 10_800_000)
time.sleep(4)
seed.kill()
time.sleep(40)
say("40 s after it has gone:", code := node.submit(make()), node.status()["busy"])
sys.exit(0 if code == "accepted" else 1)
