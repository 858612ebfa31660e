"""W349: A node accepts a payment while its peer is down, and is then started afresh as the runbook says. The peer is back. Until the import
has come to that payment, the node denies it, though the pool lies in its own folder, and it logs nothing about that.

In the control the peer is up all along.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(node.is_ready))
if not CONTROL:
    peer.stop()
    time.sleep(4)
node.pay(payment := make())
node.stop()
node.pool.rename(node.folder / "pool.1")
node.log.write_text("")
if not CONTROL:
    peer.start()
need(until(node.start().is_ready))
until(lambda: node.get(payment) != 503, 10)
say("GET:", answer := node.get(payment), [it for it in node.log.read_text().splitlines() if " INFO " not in it])
sys.exit(int(answer == 404))
