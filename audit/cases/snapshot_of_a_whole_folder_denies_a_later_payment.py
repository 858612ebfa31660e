"""W473: A node accepts a payment while its only peer is down. Its whole folder then goes back to an earlier snapshot.

It must not answer 404 for that payment. In the control the folder stays as it is.
"""

import shutil
import sys

from harness import CONTROL, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(node.is_ready))
node.stop()
snapshot = shutil.copytree(node.folder, node.folder.with_name("snapshot"))
need(until(node.start().is_ready))
peer.stop()
payment = make()
node.accept([payment])
node.kill()
if not CONTROL:
    shutil.rmtree(node.folder)
    snapshot.rename(node.folder)
peer.start()
need(until(node.start().is_ready))
until(lambda: node.get(payment) != 503, 10)
say("GET:", answer := node.get(payment))
sys.exit(int(answer == 404))
