"""T1832. A node is killed while it fetches a backlog of 20,000 from three listeners, which all
hold all of it. One of them is retired cleanly while it is down. It then catches up with the others, and lacks nothing.
Its links' samples were too many to save, and each link was saved as one gap that only that very peer ended.

With --control it is stopped and not killed.
"""

import functools
import sys
import time

from harness import CONTROL, Node, make, need, say, until
from thin_line import Line

COUNT = 20_000
peers = [Node("peer", "--no-discovery", listens=True) for _ in range(3)]
for peer in peers:
    peer.start(*[it for it in peers if it is not peer])
lines = [Line(functools.partial(getattr, peer, "address"), 8000) for peer in peers]
node = Node("node", "--no-discovery", *lines).start()
need(until(lambda: all(it.get(make()) == 404 for it in (*peers, node))))
time.sleep(4)
need(node.stop() == 0)
peers[1].accept([make() for _ in range(COUNT)])
need(until(lambda: all(it.status()["transactions"] == COUNT for it in peers)))
time.sleep(6)

for line in lines:
    line.rate = 200_000
node.start()
time.sleep(4)
need(0 < node.status()["transactions"] < COUNT, "it is not amid its catch-up")
node.stop() if CONTROL else node.kill()
time.sleep(3)
need(peers[0].stop() == 0)
for line in lines:
    line.rate = None
node.start()
need(until(lambda: node.status()["transactions"] == COUNT))
is_whole = until(lambda: node.ask("/v1/digest")[0] == 200, 45, 0.5)
say("a digest:", node.ask("/v1/digest")[0], "; gaps:", node.status()["gaps"])
sys.exit(int(not is_whole))
