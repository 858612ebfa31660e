"""W1302: A listener pushes a burst on the credit that it has earned, over a line that has turned thin, and is killed 1.5 s later.
Nothing had been announced, so its peer keeps no gap, and calls the rest absent for good.

It is tried with a gateway's own payments and with a relay's, and with 400 B and 8 kB each. With --control the line stays fast.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from thin_line import Line, states_of


def is_denied(is_relay: bool, size: int) -> bool:
    listener = Node("listener", "--no-discovery", listens=True).start()
    behind = [listener]
    line = Line(lambda: behind[-1].address)
    dialler = Node("dialler", "--no-discovery", line).start()
    gateway = Node("gateway", "--no-discovery", listener).start()
    origin, holder, peer = (gateway, listener, dialler) if is_relay else (dialler, dialler, listener)
    need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in (listener, dialler, gateway))))
    for _ in range(60):
        origin.accept([make() for _ in range(20)])
        time.sleep(0.1)
    time.sleep(0.5)

    line.rate = None if CONTROL else 10_000 if size == 400 else 125_000
    ids = [id_of(it) for it in origin.accept([make(size=size) for _ in range(100)])]
    time.sleep(1.5)
    holder.kill()
    line.close()
    time.sleep(2)
    if is_relay:
        # Without a peer it would deny nothing.
        behind.append(Node("stand-in", "--no-discovery", listens=True).start())
        need(until(peer.is_ready, 60))
    states = states_of(peer, ids)
    say(f"{'a relay' if is_relay else 'a gateway'}, {size} B:", states)
    for it in (*behind, dialler, gateway):
        it.kill()
    need(CONTROL or states["held"] < len(ids), "all have come")
    return "absent" in states


denials = [is_denied(is_relay, size) for is_relay in (False, True) for size in (400, 8000)]
sys.exit(int(any(denials)))
