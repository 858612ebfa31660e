"""N101: N17 again: four listeners are paired off by their balancer. Each has banned the key of a peer that it still pins.
They never dial the balancer again, and no payment crosses from one pair to the other.

In the control that peer is banned, and not pinned.
"""

import sys
from functools import partial

from harness import CONTROL, Node, Proxy, free_address, make, need, say, until

PARTNERS = [1, 0, 3, 2]
addresses, is_pairing = [free_address() for _ in range(4)], True
dials: list[str] = []
nodes: list[Node] = []


def choose(at: int) -> str:
    if is_pairing:
        return addresses[PARTNERS[at]]
    dials.append(addresses[len(dials) % 4])
    return dials[-1]


banned = Node("banned", "--no-discovery", listens=True).start()
for at, address in enumerate(addresses):
    node = Node("node", "--no-discovery", "--listen", address, Proxy(partial(choose, at))).start()
    need(node.ask(f"/v1/admin/bans?target={banned.status()['key']}", method="PUT")[0] == 204)
    need(CONTROL or node.ask(f"/v1/admin/pins?peer={banned.address}", method="PUT")[0] == 204)
    nodes.append(node)
need(until(lambda: all(it.is_ready() and it.status()["peers"]["outbound"] == 1 for it in nodes)), "no pairs formed")
is_pairing, payment = False, nodes[0].pay(make())
has_come = until(lambda: all(it.holds(payment) for it in nodes), 240, 0.5)
say(f"crossed: {has_come}, after {len(dials)} more dials; GET at the other pair: {nodes[2].get(payment)}")
sys.exit(0 if has_come else 1)
