"""W1301: A node has dialled a relay, over a line of 1 Mbit/s. The relay gets chains whose clients' clocks are up to 100 s
apart, passes them on for 12 s, and is killed with its gateway. The link is older than the payments. The node keeps a gap, but that begins
12 s before the death. Older stamps are absent at once. No restart is needed. It depends on which comparison came last, so there are three tries.

With --control the clients' clocks agree.
"""

import random
import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, say, until
from thin_line import Line, states_of

SKEW_MS = 0 if CONTROL else 100_000

def chains(count: int) -> list[bytes]:
    payments: list[bytes] = []
    for at in range(count):
        parents = payments[at - 8 : at - 7] if at >= 8 else []
        stamps = [now() + random.randint(-SKEW_MS, SKEW_MS), *(int(id_of(it)[:16], 16) for it in parents)]
        payments.append(make(parents, 8000, max(stamps)))
    return payments


def denied() -> bool:
    other, relay = (Node(name, "--no-discovery", listens=True).start() for name in ("other", "relay"))
    line = Line(lambda: relay.address, 4000)
    node = Node("node", "--no-discovery", other, line, listens=True).start()
    gateway = Node("gateway", "--no-discovery", relay).start()
    need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in (node, relay, gateway))))
    time.sleep(35)

    ids: list[str] = []
    line.rate = 125_000
    for _ in range(4):
        ids += map(id_of, gateway.accept(chains(187)))
        time.sleep(1)
    time.sleep(8)
    relay.kill()
    gateway.kill()
    line.close()
    died_ms = now()
    time.sleep(3)
    states = states_of(node, ids)
    gaps = [(it["cause"], (it["from_ms"] - died_ms) // 1000, ((it["to_ms"] or 0) - died_ms) // 1000) for it in node.status()["gaps"]]
    say(states, "; gaps, in seconds from the death:", gaps)
    node.kill()
    other.kill()
    return "absent" in states


random.seed(109)
sys.exit(int(any(denied() for _ in range(3))))
