"""N124: a node that has a pin to a lone listener of its own site, and whose seed came up late runs with its peers for 12 s, and is killed. With the seed gone, it finds only the pin again.

In the control the seed is up from the start, and all times are the same.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

seed = Node("seed", listens=True)
others = [Node("other", seed, listens=True) for _ in range(2)]
node = Node("node", seed, "--peer", Node("pinned", "--no-discovery", listens=True).start().address)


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
need(until(lambda: node.status()["peers"]["outbound"] == 4, 22), "the node did not find the others")
time.sleep(12)
node.kill()
seed.stop()
say("its address book:", (node.folder / "addresses.txt").read_text().splitlines())
node.start()
time.sleep(20)
payment: str = node.pay(make())
has_spread = until(lambda: others[0].holds(payment), 40, 0.2)
say(f"the payment has spread: {has_spread}; ready: {node.is_ready()}; {node.status()['peers']}")
sys.exit(0 if has_spread else 1)
