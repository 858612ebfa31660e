"""W349: A node starts without its pool's volume, and accepts a payment while its peer is down. It is stopped cleanly, and the volume is mounted
again, which hides the pool of the meantime. `state` names that payment, and the node logs that its pool has gone. Yet it gives 404 for
it, and a whole digest without it. The list was used only if the pool is empty at the start.

With --backup an earlier copy takes the pool's place. In the control an empty pool does.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(lambda: node.get(make()) == 404))
node.pay(first := make())
need(until(lambda: peer.holds(first)))
[it.stop() for it in (node, peer)]
if "--backup" in sys.argv:
    shutil.copytree(node.pool, ROOT / "volume")
else:
    node.pool.rename(ROOT / "volume")
    node.pool.mkdir()
node.start()
payment = make()
need(until(lambda: node.submit(payment) == "accepted", 20, 0.2))
time.sleep(2)
node.stop()
say("recorded as unconfirmed:", node.recorded("unbroadcast"))
node.pool.rename(ROOT / "hidden")
if not CONTROL:
    (ROOT / "volume").rename(node.pool)
[it.start() for it in (peer, node)]
need(until(lambda: node.is_ready() and peer.get(make()) == 404, 40), "they do not catch up")
time.sleep(1)
answers = [node.get(payment), peer.get(payment), node.ask("/v1/digest")[0]]
say("GET at the node and at its peer, and a digest:", answers, "marked:", (node.folder / "pool-has-vanished").exists())
sys.exit(int(answers != [503] * 3))
