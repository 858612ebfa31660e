"""W1861. A node has its whole old pool aside in its folder, and its only peer has lost and given up its own.
The node rightly denies nothing, since its marker is not back. Then one new payment comes, and the node starts afresh once more.
The peer has the last of the second pool, and must not thereby vouch for both.

With --control the node is only restarted the second time.
"""

import shutil
import sys
import time

from harness import CONTROL, Node, make, need, say, until

nodes = node, peer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer")]
node.start(peer)
peer.start(node)
need(until(lambda: all(it.is_ready() for it in nodes)))
payments = node.accept([make() for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)
node.pool.rename(node.folder / "pool.first")
shutil.rmtree(peer.pool)
node.start(peer)
peer.start(node)
need(until(lambda: all(it.is_ready() for it in nodes)))
(peer.folder / "pool-has-vanished").unlink(missing_ok=True)
peer.accept([make()])
time.sleep(5)
say("before the second start:", node.get(payments[0]))

need(node.stop() == 0)
if not CONTROL:
    node.pool.rename(node.folder / "pool.second")
node.start(peer)
is_denied = until(lambda: node.get(payments[0]) == 404, 20, 0.5)
say("GET:", node.get(payments[0]), "; a digest counts:", node.json("/v1/digest").get("count"))
sys.exit(int(is_denied))
