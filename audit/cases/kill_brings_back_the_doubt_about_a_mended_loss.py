"""T1485. A node is killed and its newest segment cut. Its only peer makes up for that, and both give whole digests. The
peer is then retired, and the node is killed and started beside a new one. It had not saved that the loss was back, so
it doubts it again, and both refuse digests until expiry. Release 0.3.0 answers.

In the control the second kill comes 7 s later.
"""

import os
import sys
import time

from harness import CONTROL, Node, make, need, say, until

peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery").start(peer)
need(until(lambda: node.is_ready() and peer.is_ready()))
payments = node.accept([make() for _ in range(100)])
time.sleep(6)
node.kill()
os.truncate(max(node.segments(), key=lambda it: it.stat().st_size), 3000)
node.start(peer)
need(until(lambda: node.json("/v1/digest").get("count") == len(payments)))
time.sleep(8.5 if CONTROL else 1.5)
node.kill(), peer.kill()
new_peer = Node("new-peer", "--no-discovery", listens=True).start()
node.start(new_peer)
is_kept = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, new_peer)), 40, 0.5)
say("digests:", [it.ask("/v1/digest")[0] for it in (node, new_peer)], "; held:", node.status()["transactions"])
sys.exit(int(not is_kept))
