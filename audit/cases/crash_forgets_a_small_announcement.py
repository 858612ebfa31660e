"""W1830. A peer announces 40 large payments over a thin line, and the node asks for them all. It is killed a second
later, and the holder dies while it is down. After its start it has no gap, and calls the rest absent. An announcement
that fits in the window is saved only after 1.5 s.

With --control the node is stopped instead.
"""

import os
import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from thin_line import Line, states_of

other = Node("other", "--no-discovery", listens=True).start()
peer = Node("peer", "--no-discovery", other, listens=True).start()
line = Line(lambda: peer.address)
holder = Node("holder", "--no-discovery", line, listens=True).start()
gateway = Node("gateway", "--no-discovery", holder).start()
gateway.accept([make()])
need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in (other, peer, holder, gateway)), 60))
time.sleep(4)

line.rate = 20_000
ids = [id_of(it) for it in gateway.accept([make(payload=os.urandom(8000)) for _ in range(40)])]
time.sleep(1)
need(peer.stop() == 0 if CONTROL else peer.kill())
holder.kill()
gateway.kill()
line.close()
need(until(peer.start().is_ready, 60))
until(lambda: "absent" in states_of(peer, ids), 35, 1)
states = states_of(peer, ids)
say("the peer:", dict(states), "gaps:", len(peer.status()["gaps"]))
need(states["held"] < len(ids), "all have come")
sys.exit(int("absent" in states))
