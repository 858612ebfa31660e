"""N99: A node whose seed came up late runs with its peers for 12 s, and is killed. With the seed gone, it finds nobody again.

In the control the seed is up from the start, and all times are the same.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

seed = Node("seed", listens=True)
others = [Node("other", seed, listens=True) for _ in range(2)]
node = Node("node", seed)


def start_network() -> None:
    for it in [seed, *others]:
        it.start()
    need(until(lambda: all(it.status()["peers"]["outbound"] == 2 for it in [seed, *others]), 60), "no network formed")


start_network()
if not CONTROL:
    seed.stop()
node.start()
time.sleep(36)
if not CONTROL:
    seed.start()
need(until(lambda: node.status()["peers"]["outbound"] == 3, 22), "the node did not find the others")
time.sleep(12)
node.kill()
seed.stop()
say("its address book:", (node.folder / "addresses.txt").read_text().splitlines())
payment = node.start().pay(make())
has_spread = until(lambda: others[0].holds(payment), 40, 0.2)
say(f"the payment has spread: {has_spread}; the node says: {node.status()['not_ready']}")
sys.exit(0 if has_spread else 1)
