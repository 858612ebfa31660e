"""W2030. A node's last record is damaged while its peer is away, and it rightly denies nothing. The operator answers that by
putting the pool's volume back to a snapshot. That must be logged and marked, and the node must still deny nothing.

With --control there is only the rollback.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

node, peer, newcomer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer", "newcomer")]
peer.start()
node.start(peer)
need(until(node.is_ready))
node.accept([make() for _ in range(100)])
need(node.stop() == 0)
shutil.copytree(node.pool, ROOT / "snapshot")
node.start(peer)
need(until(node.is_ready))
later = node.accept([make() for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)

if not CONTROL:
    node.damage(later[-1])
newcomer.start()
node.start(newcomer)
time.sleep(5)
say("before the rollback:", node.get(later[-1]))
need(node.stop() == 0)
shutil.rmtree(node.pool)
shutil.copytree(ROOT / "snapshot", node.pool)
say("verify:", subprocess.run([BINARY, "verify", "--data-dir", node.folder], check=False, capture_output=True).returncode)
node.start(newcomer)
is_denied = until(lambda: node.get(later[-1]) == 404, 20, 0.5)
say("GET:", node.get(later[-1]), "; a digest counts", node.json("/v1/digest").get("count"), "of 200")
say("marked:", (node.folder / "pool-has-vanished").exists())
sys.exit(int(is_denied))
