"""W1300: W177 is back on a link that is older than the burst. A node behind a line of 1 Mbit/s accepts 200 payments of 8 kB, announces
them, and delivers them for 4.5 s. Then it is killed. Its claim is still in its own queue, behind the bodies. Its peer has been told of the rest,
and has asked for dozens of them, but leaves no gap. Release 0.2.1 answers 503.

With --control the line is fast.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from thin_line import Line, states_of

other = Node("other", "--no-discovery", listens=True).start()
peer = Node("peer", "--no-discovery", other, listens=True).start()
line = Line(lambda: peer.address)
line.rate = None if CONTROL else 125_000
holder = Node("holder", "--no-discovery", line).start()
need(until(lambda: holder.is_ready() and peer.get(make()) == 404))
time.sleep(35)

payments = holder.accept([make(size=8000) for _ in range(200)])
time.sleep(4.5)
status = peer.status()
holder.kill()
line.close()
say(f"at the kill the peer holds {status['transactions']}, and has asked for {status['downloads']} more")

time.sleep(5)
states = states_of(peer, [id_of(it) for it in payments])
say(states, "; partial:", peer.status()["partial"], "; a digest:", peer.ask("/v1/digest")[0])

holder.start()
need(all(holder.get(it) == 200 for it in payments), "the holder has lost them")
sys.exit(int("absent" in states))
