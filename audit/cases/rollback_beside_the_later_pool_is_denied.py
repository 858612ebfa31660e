"""W2021. A node's pool goes back to a snapshot, and the operator keeps the later pool in the node's folder, as for starting afresh.
Its earlier peer is away, and it links to a new one. It must deny nothing that the later pool holds.

With --control the later pool is kept outside the folder.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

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

node.pool.rename((ROOT if CONTROL else node.folder) / "pool.later")
shutil.copytree(ROOT / "snapshot", node.pool)
newcomer.start()
node.start(newcomer)
is_denied = until(lambda: node.get(later[0]) == 404, 20, 0.5)
say("GET:", node.get(later[0]), "; a digest counts", node.json("/v1/digest").get("count"), "of 200")
say("marked:", (node.folder / "pool-has-vanished").exists(), "; partial:", node.status().get("partial"))
say("its warnings:", [it for it in node.log.read_text().splitlines() if "WARN" in it or "ERROR" in it])
sys.exit(int(is_denied))
