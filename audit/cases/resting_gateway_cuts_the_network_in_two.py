"""N2045. BR2, RY6: a slow node that is the only way between two sites is left by its dialler, and the sites stay apart while it is slow.

Each site has four listeners. A gateway listens and dials those of the east. A node of the west dials it and its own four. No link is
cut and no node stopped: the gateway only gets too little processor time, and rests. The dialler has four other prompt peers, so it
leaves (links/resting.rs, `can_spare`), and is turned away at each new dial, for up to 10 minutes (`is_closed`, `RESTING_MAX`).
The load then moves from the west to the east. Nothing crosses, and both sites are ready and say 404 for the other's payments.
In the control the dialler pins the gateway. It then stays, as in 0.3.0: payments may be very late, but get 503 meanwhile.
"""

import os
import sys
import time

import throttling
from harness import CONTROL, NODES, Node, id_of, make, need, say, spawn, until

SHARE, WATCHED_S = float(os.environ.get("SHARE", "0.4")), 50


def site(name: str) -> list[Node]:
    nodes: list[Node] = []
    for _ in range(4):
        nodes.append(Node(name, "--no-discovery", *nodes, listens=True).start())
    return nodes


east, west = site("east"), site("west")
gateway = Node("gateway", "--no-discovery", *east, listens=True).start()
dialler = Node("dialler", "--no-discovery", "--peer" if CONTROL else "--seed", gateway.address, *west).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
end = throttling.load(west, 2000, lambda: make(size=200))
time.sleep(3)
spawn(sys.executable, throttling.__file__, gateway.process.pid, SHARE * throttling.use_of(gateway.process.pid))
say("the dialler has left:", until(lambda: dialler.status()["peers"]["outbound"] == 4, 6, 0.2))
end.set()
throttling.load(east, 2000, lambda: make(size=200))
time.sleep(1)
payment, paid_at, denied_for = make(), time.time(), 0.0
west[0].pay(payment)
while time.time() - paid_at < WATCHED_S and east[0].lacks(id_of(payment)):
    time.sleep(4)
    answer, is_whole = east[0].get(payment), east[0].ask("/readyz?whole=true")[0] == 200
    denied_for = time.time() - paid_at if answer == 404 else denied_for
    say(f"the east answers {answer}, is whole: {is_whole}; the dialler has {dialler.status()['peers']['outbound']} links")
say(f"arrived: {not east[0].lacks(id_of(payment))} after {time.time() - paid_at:.0f} s; the last 404 came after {denied_for:.0f} s")
sys.exit(1 if denied_for > 30 else 0)
