"""W266: What has expired is in no answer. A node that is killed, and whose clock is set back by 20 s meanwhile, serves it again.

Its peer has the right time. With --control the clock stays right.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, until

peer = Node("peer", "--ttl", "30s", listens=True).start()
node = Node("node", "--ttl", "30s", peer).set_clock_error(0).start()
need(until(lambda: node.is_ready() and node.status()["clock_ahead_ms"] is not None), "the node is not ready")
old = node.pay(make(created=now() - 119_000))
node.accept([make() for _ in range(100)])
need(until(lambda: node.get(old) == 404 and peer.get(old) == 404, 45, 0.2), "it did not expire")
time.sleep(6)
node.kill()
node.set_clock_error(0 if CONTROL else -20_000).start()
began, served_s = time.time(), 0.0
while time.time() < began + 25:
    served_s = time.time() - began if node.get(old) == 200 else served_s
    time.sleep(0.2)
print(f"after its 404, the expired payment is served again, in seconds: {served_s:.1f}")
sys.exit(1 if served_s else 0)
