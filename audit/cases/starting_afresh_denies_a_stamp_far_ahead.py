"""W2022. A peer's clock is 90 s ahead, and its client's 90 s ahead of that: each within `max-clock-error`.
The node holds that payment, and starts afresh while the peer is away. It must deny nothing of the pool that it has aside.

With --control the client's clock is right.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say, until

node, peer, newcomer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer", "newcomer")]
peer.set_clock_error(90_000).start()
node.start(peer)
need(until(node.is_ready))
payment = peer.pay(make(created=now() + (0 if CONTROL else 180_000)))
need(until(lambda: node.holds(payment)))
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)

node.pool.rename(node.folder / "pool.aside")
newcomer.start()
node.start(newcomer)
is_denied = until(lambda: node.get(payment) == 404, 20, 0.5)
say("GET:", node.get(payment))
sys.exit(int(is_denied))
