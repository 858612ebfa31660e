"""W1301: A gateway accepts 400 payments of 8 kB, hands them over to a relay, and stops cleanly. The relay is then their only
live holder. It announces them to its peer over a line of 1 Mbit/s, delivers for 6 s, and is killed. The link is older than the payments,
and the peer has asked for dozens of those that it lacks. It keeps no gap, and calls them absent for good.

With --control the relay lives until it has delivered them.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from thin_line import Line, states_of

other = Node("other", "--no-discovery", listens=True).start()
peer = Node("peer", "--no-discovery", other, listens=True).start()
line = Line(lambda: peer.address)
relay = Node("relay", "--no-discovery", line, listens=True).start()
gateway = Node("gateway", "--no-discovery", relay).start()
need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in (peer, relay, gateway))))
time.sleep(35)

ids: list[str] = []
line.rate, began = 125_000, time.time()
for _ in range(4):
    ids += map(id_of, gateway.accept([make(size=8000) for _ in range(100)]))
    time.sleep(0.25)
need(gateway.stop() == 0 and gateway.has_handed_over(), "the gateway has not handed over")
time.sleep(max(0, began + 6 - time.time()))
need(not CONTROL or until(lambda: peer.status()["transactions"] == len(ids), 90, 0.5))
status = peer.status()
relay.kill()
line.close()
say(f"at the kill the peer holds {status['transactions']}, and has asked for {status['downloads']} more; partial: {status['partial']}")
need(status["transactions"] > 0, "nothing had come")

most = 0
for pause in (3, 35):
    time.sleep(pause)
    states = states_of(peer, ids)
    say(states, "; gaps:", len(peer.status().get("gaps", [])), "; a digest:", peer.ask("/v1/digest")[0])
    most = max(most, states["absent"])

relay.start()
need(all(relay.get(it) == 200 for it in ids), "the relay has lost them")
sys.exit(int(most > 0))
