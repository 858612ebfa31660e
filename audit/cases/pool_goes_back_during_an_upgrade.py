"""W570: A node of $TIDEWIRE_0_2_1 accepts a payment while its peer is down, and is stopped cleanly. Its pool goes back to a snapshot,
and it is started as this release. Neither it nor its peer may deny the payment, and all is over after the import and the mark's removal.

In the control the pool stays whole, and must not pass for one that has gone.
"""

import os
import shutil
import subprocess
import sys

from harness import BINARY, CONTROL, NODES, ROOT, Node, make, need, say, until

OLD: str = os.environ["TIDEWIRE_0_2_1"]
peer = Node("peer", "--no-discovery", listens=True, program=OLD).start()
node = Node("node", "--no-discovery", peer, program=OLD).start()
need(until(node.is_ready))
node.pay(first := make())
need(until(lambda: peer.holds(first)), "the payment did not spread")
node.stop()
shutil.copytree(node.pool, ROOT / "snapshot")
need(until(node.start().is_ready))
peer.stop()
node.pay(payment := make())
need(node.stop() == 0, "the stop was not clean")

shutil.copytree(node.pool, ROOT / "latest")
if not CONTROL:
    shutil.rmtree(node.pool)
    (ROOT / "snapshot").rename(node.pool)
node.program = BINARY
for each in NODES:
    each.start()
is_denied = until(lambda: any(it.get(payment) == 404 for it in NODES), 10, 0.5)
is_logged = "has gone" in node.log.read_text()
say("denied:", is_denied, "; logged:", is_logged)

subprocess.run([BINARY, "import", ROOT / "latest", "--api", node.api], check=True)
(node.folder / "pool-has-vanished").unlink(missing_ok=True)
is_over = until(lambda: all([it.get(payment), it.get(make())] == [200, 404] for it in NODES))
say("over after the import:", is_over)
sys.exit(int(is_denied or is_logged == CONTROL or not is_over))
