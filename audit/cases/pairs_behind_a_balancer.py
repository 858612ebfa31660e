"""N17: Four listeners have --no-discovery, and one load balancer for their only seed. It pairs them off at first, and
then leads to each in turn. They never dial it again, and no payment crosses from one pair to the other.
"""

import sys

from harness import Node, Proxy, free_address, make, need, until

addresses, dials, PARTNERS = [free_address() for _ in range(4)], [], [1, 0, 3, 2]
nodes, is_pairing = [], True


def in_turn():
    dials.append(addresses[len(dials) % 4])
    return dials[-1]


# Each has a door of its own to the balancer, which thus knows whom it is pairing off.
for at, address in enumerate(addresses):
    door = Proxy(lambda at=at: addresses[PARTNERS[at]] if is_pairing else in_turn())
    nodes.append(Node(f"node-{at}", "--no-discovery", "--listen", address, "--seed", door.address).start())
need(until(lambda: all(node.status()["peers"]["outbound"] == 1 for node in nodes)), "they did not pair off")
is_pairing, payment = False, make()
need(nodes[0].accepted([payment]), "the payment was refused")
has_come = until(lambda: all(node.holds(payment) for node in nodes), 120)
print("the payment has crossed" if has_come else "after 120 s the payment has not crossed", f"({len(dials)} more dials)")
sys.exit(int(not has_come))
