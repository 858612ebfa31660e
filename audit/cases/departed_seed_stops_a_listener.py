"""T59: A node stays `busy` after its only seed has refuted its clock and gone, though all its diallers confirm that clock.

That is right: it hears the same if it shares a wrong clock with them, and what it accepted would then be lost (L40).
A listener has three diallers and one seed. The seed's clock jumps 3 h, and its operator stops it. It must accept again once the
seed is back with a right clock. With --control the seed is stopped without the jump, and the node goes on accepting.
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
time.sleep(15)
say("15 s after it has gone:", code := node.submit(make()), node.status()["busy"])
seed.set_clock_error(0).start()
has_ended = until(lambda: node.submit(make()) == "accepted", 30, 0.5)
sys.exit(0 if code == ("accepted" if CONTROL else "busy") and has_ended else 1)
