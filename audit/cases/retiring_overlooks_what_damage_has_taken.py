"""W1258: A node's failing disk damages the only copy of a payment. The node notices, lists its ID in `pool/lost`,
and answers 503 until a backup is imported or the loss is given up. The operator retires it to replace the disk. The
import says "Complete" and exits with 0, `verify` says "Sound", and the successor gives 404. Nobody has given it up.

In the control the node is stopped before it has met the damage, and the import ends with 3.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

successor = Node("successor", listens=True).start()
node = Node("node", successor).start()
need(until(node.is_ready))
successor.stop()
payments = node.accept([make() for _ in range(300)])
node.stop()
node.start()
need(until(lambda: any("-" in it.name and payments[5] in it.read_bytes() for it in node.segments())), "none is sealed")
node.damage(payments[5])
if not CONTROL:
    need(node.get(payments[5]) == 503)
    time.sleep(3)
node.stop()
successor.start()
other = Node("other", successor).start()
need(until(successor.is_ready, 60))
commands = [[BINARY, "verify", "--data-dir", node.folder], [BINARY, "import", node.folder, "--api", successor.api]]
verdict, status = (subprocess.run(it, check=False).returncode for it in commands)
say(f"verify: {verdict}; import: {status}; listed: {(node.pool / 'lost').exists()}; GET: {successor.get(payments[5])}")
sys.exit(int(status == 0))
