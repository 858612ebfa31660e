"""W349: While its peer is down, a node takes a retired node's payment by `tidewire import`, which says that it is complete. The node is stopped
cleanly, and starts without its pool's volume. It logs that, but gives 404 for the payment, and a whole digest without it.
Imports are not among the submissions that W349 records.

In the control the payment is submitted instead.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

retired = Node("retired").start()
retired.pay(payment := make())
retired.stop()
peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(lambda: node.get(make()) == 404))
peer.stop()
if CONTROL:
    node.pay(payment)
else:
    subprocess.run([BINARY, "import", retired.folder, "--api", node.api], check=True)
time.sleep(3)
node.stop()
node.pool.rename(ROOT / "volume")
node.pool.mkdir()
[it.start() for it in (peer, node)]
need(until(lambda: node.is_ready() and peer.get(make()) == 404, 40), "they do not catch up")
time.sleep(1)
answers = [node.get(payment), peer.get(payment), node.ask("/v1/digest")[0]]
say("GET at the node and at its peer, and a digest:", answers, "marked:", (node.folder / "pool-has-vanished").exists())
sys.exit(int(answers != [503] * 3))
