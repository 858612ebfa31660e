"""L1552: A seed of a running network gets a new disk. As on every node, its list of seeds has its own
address and the others'. Its machine boots three hours behind, and its uplink comes up 2 s after the node. The contract
has a node with a seed be `busy` until a peer has told it the time. It takes itself for the first of its network,
accepts, and the payment reaches nobody. Default settings.

In the control its own address is not on the list.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, make, now, say, until

BEHIND_MS, is_up = 3 * 3_600_000, False
world = [Node("world", "--no-discovery", listens=True) for _ in range(2)]
world[0].start(world[1]), world[1].start(world[0])
lines = [Proxy(lambda it=it: it.address if is_up else None) for it in world]
seed = Node("seed", "--no-discovery", *lines, listens=True).set_clock_error(-BEHIND_MS)
seed.start(*([] if CONTROL else [seed]))
payment = make(created=now() - BEHIND_MS)
is_accepted = until(lambda: seed.submit(payment) == "accepted", 2, 0.1)
say("the submission:", seed.json("/v1/transactions", payment))
if not is_accepted:
    sys.exit(0)
is_up = True
seed.set_clock_error(0)
until(lambda: all(it.get(payment) == 200 for it in world), 30, 1)
time.sleep(1)
answers = [it.get(payment) for it in (seed, *world)]
say(f"the seed and the network say {answers}; dead letters: {seed.status()['dead_letters']}")
sys.exit(int(set(answers) != {200}))
