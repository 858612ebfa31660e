"""W1251: A node accepts a payment while its peer is down, and is stopped. Its pool goes back to a snapshot, and the node is retired
without another start. The pledge in the same folder names the payment that is missing, but the import of the folder says "Complete".
So nobody learns that a later pool is to be looked for, and the successor denies the payment. The import must not end with 0.

In the control the node is started once more before that, and the import ends with 3.
"""

import shutil
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(node.is_ready))
node.pay(make())
node.stop()
shutil.copytree(node.pool, ROOT / "snapshot")
need(until(node.start().is_ready))
peer.stop()
node.pay(payment := make())
need(node.stop() == 0)
node.pool.rename(ROOT / "later")
(ROOT / "snapshot").rename(node.pool)
if CONTROL:
    node.start().stop()

peer.start()
Node("other", peer).start()
need(until(lambda: peer.get(make()) == 404, 60))
status = subprocess.run([BINARY, "import", node.folder, "--api", peer.api], check=False).returncode
say("the import ends with", status, "; GET at the successor:", peer.get(payment))
sys.exit(int(status == 0))
