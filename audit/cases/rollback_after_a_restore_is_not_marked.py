"""W1221: A node accepts payments while its peer is down. Its last OK is for an old one from a backup, which soon expires.
It is stopped cleanly, and its pool goes back to a snapshot, without the younger payments. There is no
`pool-has-vanished`, so the import that retires the node says "Complete".

In the control nothing is restored.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, framed, make, need, now, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(node.is_ready))
node.stop()
snapshot = shutil.copytree(node.pool, ROOT / "snapshot")
need(until(node.start().is_ready))
time.sleep(12)
peer.stop()
payments = node.accept([make() for _ in range(10)])
if not CONTROL:
    need(b'"accepted"' in node.ask("/v1/imports", framed([make(created=now() - 122 * 60_000 + 3000)]))[1])
time.sleep(8)
node.stop()
shutil.rmtree(node.pool)
snapshot.rename(node.pool)
node.start()
time.sleep(1)
node.stop()
peer.start()
commands = [[BINARY, "verify", "--data-dir", node.folder], [BINARY, "import", node.folder, "--api", peer.api]]
statuses = [subprocess.run(it, capture_output=True, check=False).returncode for it in commands]
is_marked = (node.folder / "pool-has-vanished").exists()
say("marked:", is_marked, "; verify and import end with", statuses)
sys.exit(int(not is_marked))
