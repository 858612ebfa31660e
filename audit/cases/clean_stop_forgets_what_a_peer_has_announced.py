"""W1474. A gateway accepts 500 payments, and announces them over a thin line. Its peer has fetched the first,
and is stopped cleanly, as for an upgrade. The gateway dies while it is down. After its start the peer has no gap, and
calls the rest absent for good. The flood hands on an open announcement only after 1.5 s, or when its link ends.

With --kill the peer is killed instead. With --relay the holder got them from a gateway, which dies too.
With --control the holder dies first, and the peer is stopped a second later.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from thin_line import Line, states_of

other = Node("other", "--no-discovery", listens=True).start()
peer = Node("peer", "--no-discovery", other, listens=True).start()
line = Line(lambda: peer.address)
holder = Node("holder", "--no-discovery", line, listens="--relay" in sys.argv).start()
origin = Node("gateway", "--no-discovery", holder).start() if "--relay" in sys.argv else holder
need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in (other, peer, holder, origin)), 60))
time.sleep(4)

line.rate = 60_000
ids = [id_of(it) for it in origin.accept([make() for _ in range(500)])]
need(until(lambda: peer.status()["transactions"] > 0, 5), "the peer has fetched none")
if not CONTROL:
    need(peer.kill() if "--kill" in sys.argv else peer.stop() == 0)
holder.kill()
origin.kill()
line.close()
if CONTROL:
    time.sleep(1)
    peer.stop()
need(until(peer.start().is_ready, 60))
until(lambda: "absent" in states_of(peer, ids), 35, 1)
states = states_of(peer, ids)
say("the peer:", dict(states), "the other:", dict(states_of(other, ids)), "gaps:", len(peer.status()["gaps"]))
need(states["held"] < len(ids), "all have come")
sys.exit(int("absent" in states))
