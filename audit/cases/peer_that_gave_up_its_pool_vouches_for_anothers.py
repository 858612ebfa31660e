"""W1483. Two nodes hold the same payments, and are stopped. One has lost its pool's volume for good, so its
operator removes `pool-has-vanished`, as the runbook says. The other starts afresh, and has its whole old pool in its
folder. The runbook has it deny nothing until it has caught up with a peer "that has kept its own". It takes the empty
peer for one, and gives 404 for what it has accepted.

With --upgrade the mark stays, but neither folder has `replicas`, as after release 0.3.0. In the control the mark stays.
"""

import shutil
import sys
import time

from harness import CONTROL, Node, make, need, say, until

IS_UPGRADE = "--upgrade" in sys.argv and not CONTROL
nodes = node, peer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer")]
node.start(peer), peer.start(node)
need(until(lambda: all(it.is_ready() for it in nodes)))
payments = node.accept([make() for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)
node.pool.rename(node.folder / "pool.aside")
shutil.rmtree(peer.pool)
for it in nodes if IS_UPGRADE else []:
    (it.folder / "replicas").unlink(missing_ok=True)
node.start(peer), peer.start(node)
need(until(lambda: all(it.is_ready() for it in nodes)))
if not CONTROL and not IS_UPGRADE:
    (peer.folder / "pool-has-vanished").unlink()
is_denied = until(lambda: node.get(payments[0]) == 404, 20, 0.5)
say("GET:", node.get(payments[0]), "; a digest:", node.json("/v1/digest").get("count"))
sys.exit(int(is_denied))
