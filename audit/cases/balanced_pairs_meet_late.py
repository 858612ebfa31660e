"""T255: `pairs_behind_a_balancer` with the 30 s that a heal may take, in place of 120.

Four listeners have --no-discovery, and one load balancer for their only seed. It pairs them off at first, and then leads to each in turn.
With --control it joins them in a ring at first.
"""

import functools
import itertools
import sys
import time

from harness import CONTROL, Node, Proxy, free_address, make, need, say, until

LIMIT_S, PARTNERS = 30, [1, 2, 3, 0] if CONTROL else [1, 0, 3, 2]
addresses = [free_address() for _ in PARTNERS]
in_turn, is_pairing = itertools.cycle(addresses), True


def choose(dialler: int) -> str:
    return addresses[PARTNERS[dialler]] if is_pairing else next(in_turn)


nodes = [
    Node(f"node-{at}", "--no-discovery", "--listen", address, Proxy(functools.partial(choose, at))).start()
    for at, address in enumerate(addresses)
]
need(until(lambda: all(node.status()["peers"]["outbound"] for node in nodes)), "they did not link")
is_pairing, payment = False, make()
nodes[0].accept([payment])
began = time.time()
has_come = until(lambda: all(node.holds(payment) for node in nodes), 120, 0.1)
took_s = time.time() - began
say(f"after {took_s:.1f} s the payment has {'' if has_come else 'not '}reached all")
sys.exit(0 if has_come and took_s <= LIMIT_S else 1)
