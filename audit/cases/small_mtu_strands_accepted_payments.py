"""N492: A path silently drops large packets, as a tunnel does where ICMP is filtered. Links are made again and again, and carry nothing.

Each pair of a listener and a dialler has its own fault: up, down or both ways, over 1,420 or 576 bytes, from the start or later.
One dialler has five listeners and two slots, so it also tries stand-ins. Payments must cross both ways, and the sender must say why its link stuck.
"""

import sys
import time

from harness import Node, isolate, make, need, say, until
from private_network import host, wire

isolate()
# For a sender and a receiver, the largest packet that passes.
LATER = {(2, 1): 1420, (3, 4): 1420, (5, 6): 576, (6, 5): 576}
LATER |= {pair: 1280 for other in range(11, 16) for pair in ((16, other), (other, 16))}
limits = {(7, 8): 1280, (8, 7): 1280}
wire(lambda sender, receiver, size: size <= limits.get((sender, receiver), 1500))
hosts = {number: host(number) for number in (1, 3, 5, 7, 9, 11)}
hosts |= {number: host(number, seeds=(number - 1,), listens=False) for number in (2, 4, 6, 8, 10)}
hosts |= {number: host(number, seeds=(11,)) for number in range(12, 16)}
hosts[16] = host(16, "--outbound=2", seeds=tuple(range(11, 16)), listens=False)
need(until(lambda: all(node.is_ready() for node in hosts.values()), 40))
time.sleep(16)
limits |= LATER

began = time.time()
pairs = [(1, 2), (3, 4), (5, 6), (7, 8), (9, 10), (11, 16)]
awaited = {(one, other): make(size=20_000) for pair in pairs for one, other in (pair, pair[::-1])}
for (sender, _), payment in awaited.items():
    hosts[sender].pay(payment)
while awaited and time.time() < began + 45:
    for pair in [pair for pair, payment in awaited.items() if hosts[pair[1]].holds(payment)]:
        say(f"from {pair[0]} to {pair[1]}: {time.time() - began:.0f} s")
        del awaited[pair]
    time.sleep(0.2)


def says_so(node: Node) -> tuple[bool, bool]:
    return "MTU" in node.log.read_text(), any("MTU" in (link.get("trouble") or "") for link in node.status()["links"])


said = {number: says_so(node) for number, node in hosts.items() if number <= 10 or number == 16}
say(f"not across: {list(awaited)}; in the log and the status: {said}")
senders = {sender for sender, _ in limits}
sys.exit(int(bool(awaited) or any(it != (number in senders,) * 2 for number, it in said.items())))
