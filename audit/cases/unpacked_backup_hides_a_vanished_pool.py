"""W2028. A node's pool is lost. The operator fetches an earlier backup into the node's folder, starts the node, imports that and removes it.
The loss must be logged and marked, and what was accepted after the backup must not be denied while its earlier peer is away.

With --control the backup is fetched after the start.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until
from importing import run_import

node, peer, newcomer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer", "newcomer")]
peer.start()
node.start(peer)
need(until(node.is_ready))
node.accept([make() for _ in range(100)])
need(node.stop() == 0)
shutil.copytree(node.pool, ROOT / "backup")
node.start(peer)
need(until(node.is_ready))
later = node.accept([make() for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)

shutil.rmtree(node.pool)
newcomer.start()
if CONTROL:
    node.start(newcomer)
shutil.copytree(ROOT / "backup", restored := node.folder / "restored")
if not CONTROL:
    node.start(newcomer)
need(run_import(restored, node)[0] == 0, "the import failed")
shutil.rmtree(restored)
is_denied = until(lambda: node.get(later[0]) == 404, 20, 0.5)
say("GET:", node.get(later[0]), "; a digest counts", node.json("/v1/digest").get("count"), "of 200")
say("marked:", (node.folder / "pool-has-vanished").exists(), "; logged:", "has gone" in node.log.read_text())
sys.exit(int(is_denied))
