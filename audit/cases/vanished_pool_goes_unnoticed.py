"""W349: A node accepts a payment that no peer gets, and is killed. At its next start `pool` is empty, as when the volume
for it is not mounted yet. Its `network` file names the pool that it had. It reports nothing, and denies the payment.

It has a peer only with --peer. In the control the pool is there.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peers = [Node("peer", listens=True).start()] if "--peer" in sys.argv else []
node = Node("node", *peers).start()
need(until(node.is_ready))
time.sleep(1.5)
[it.stop() for it in peers]
node.pay(payment := make())
time.sleep(1)
node.kill()
if not CONTROL:
    node.pool.rename(ROOT / "volume")
    node.pool.mkdir()
[it.start() for it in peers]
node.log.write_text("")
node.launch()
until(lambda: node.process.poll() is not None or node.get(payment) in (200, 404), 12, 0.2)
answer, damage = node.get(payment), node.status().get("damage_found")
complaints = [it for it in node.log.read_text().splitlines() if " INFO " not in it and "pool" in it]
say(f"GET: {answer}; ready: {node.is_ready()}; damage found: {damage}; the log on the pool: {complaints}")
sys.exit(int(answer == 404 or not (CONTROL or complaints)))
