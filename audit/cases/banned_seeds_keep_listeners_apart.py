"""N119: four listeners are paired off by their balancer. Each has banned the keys of four listeners that are still in its list of seeds.
They never dial the balancer again, and no payment crosses from one pair to the other.

In the control those are banned, and are no seeds.
"""

import sys
import time
from functools import partial

from harness import CONTROL, Node, Proxy, free_address, make, need, say, until

PARTNERS: list[int] = [1, 0, 3, 2]
addresses, is_pairing = [free_address() for _ in range(4)], True
dials: list[str] = []
nodes: list[Node] = []


def choose(at: int) -> str:
    if is_pairing:
        return addresses[PARTNERS[at]]
    dials.append(addresses[len(dials) % 4])
    return dials[-1]


banned = [Node("banned", "--no-discovery", listens=True).start() for _ in range(4)]
for at, address in enumerate(addresses):
    node = Node("node", "--no-discovery", "--listen", address, Proxy(partial(choose, at)), *([] if CONTROL else banned)).start()
    for it in banned:
        need(node.ask(f"/v1/admin/bans?target={it.status()['key']}", method="PUT")[0] == 204)
    nodes.append(node)
need(until(lambda: all(it.is_ready() and it.status()["peers"]["outbound"] == 1 for it in nodes), 60), "no pairs formed")
time.sleep(100)
is_pairing, payment = False, nodes[0].pay(make())
has_come: bool = until(lambda: all(it.holds(payment) for it in nodes), 600, 1)
say(f"crossed: {has_come}, after {len(dials)} more dials; GET at the other pair: {nodes[2].get(payment)}")
sys.exit(0 if has_come else 1)
