"""N8: Two listeners have one seed: an address that leads to either of them in turn, as a load balancer, a Service or a
name does. If a node's first dial leads to itself, it never dials that address again. So the two never meet, and no
payment crosses. With --control the second node's first dial leads to the first.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, free_address, make, need, until

addresses, dials = [free_address(), free_address()], []


def in_turn():
    dials.append(addresses[max(0, len(dials) - CONTROL) % 2])
    return dials[-1]


balancer, nodes = Proxy(in_turn), []
for at, address in enumerate(addresses):
    nodes.append(Node(f"node-{at}", "--listen", address, "--seed", balancer.address).as_if_told().start())
    need(until(lambda: len(dials) > at, 10), "it did not dial its seed")
    time.sleep(0.1)
payment = make()
need(nodes[0].accepted([payment]), "the payment was refused")
has_come = until(lambda: nodes[1].holds(payment), 90)
print(
    "the payment has crossed" if has_come else "after 90 s the payment has not crossed", f"({len(dials)} dials in all)"
)
print("/readyz:", nodes[1].ask("/readyz")[1].decode())
sys.exit(int(not has_come))
