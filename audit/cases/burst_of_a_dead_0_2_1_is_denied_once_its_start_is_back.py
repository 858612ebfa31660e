"""W1475. A gateway of 0.2.1 accepts 5,000 payments, announces the first over a thin line, and dies. Its
upgraded peer keeps a gap. Wallets then send all but 1,000 again, as an import of an earlier backup would. That ends the
gap, and the last are absent. A peer of 0.3.0 kept its gap until the gateway was back.

With --control nothing is sent again.
"""

import os
import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from thin_line import Line, states_of

other = Node("other", "--no-discovery", listens=True).start()
peer = Node("peer", "--no-discovery", other, listens=True).start()
line = Line(lambda: peer.address)
holder = Node("holder", "--no-discovery", line, program=os.environ["TIDEWIRE_0_2_1"]).start()
need(until(lambda: all(it.is_ready() and it.get(make()) == 404 for it in (other, peer, holder)), 60))
time.sleep(4)

line.rate = 60_000
batches = [holder.accepted([make() for _ in range(1000)]) for _ in range(5)]
need(all(len(it) == 1000 for it in batches), "the gateway was busy")
time.sleep(3)
holder.kill()
line.close()
time.sleep(3)
last = [id_of(it) for it in batches[-1]]
need(set(states_of(peer, last)) == {"unknown"}, "there is no gap")
for batch in [] if CONTROL else batches[:-1]:
    peer.accept(batch)
time.sleep(4)
say("the last thousand:", dict(states := states_of(peer, last)), [it["cause"] for it in peer.status()["gaps"]])
sys.exit(int("absent" in states))
