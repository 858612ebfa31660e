"""W1222: A stopped node's pool is lost. The operator unpacks an older snapshot into the node's folder, and copies it to
`pool`. The start takes the unpacked snapshot for the pool that it had, set aside. So the rollback is neither logged as
such nor marked. Once that copy is tidied away, the node gives a whole digest without its accepted payments.

In the control the snapshot is unpacked elsewhere.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(node.is_ready))
node.stop()
snapshot = shutil.copytree(node.pool, ROOT / "snapshot")
need(until(node.start().is_ready))
peer.stop()
payments = node.accept([make() for _ in range(10)])
node.stop()
shutil.rmtree(node.pool)
time.sleep(0.1)
unpacked = shutil.copytree(snapshot, (ROOT if CONTROL else node.folder) / "unpacked")
shutil.copytree(unpacked, node.pool)
peer.start(), node.start()
need(until(node.is_ready))
shutil.rmtree(unpacked)
until(lambda: node.ask("/v1/digest")[0] == 200, 5, 0.5)
is_marked = (node.folder / "pool-has-vanished").exists()
say("marked:", is_marked, "; GET:", node.get(payments[0]), "; digest:", node.ask("/v1/digest")[0])
sys.exit(int(not is_marked))
