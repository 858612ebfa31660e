"""W349: A node accepts a payment while its peer is paused, and is killed at once, as is that peer. At its next start `pool` is empty.
It had yet to record that no peer has the payment, and denies it.

In the control it is killed 2 s later.
"""

import signal
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(lambda: node.get(make()) == 404))
peer.process.send_signal(signal.SIGSTOP)
node.pay(payment := make())
time.sleep(2 * CONTROL)
[it.kill() for it in (node, peer)]
node.pool.rename(ROOT / "volume")
node.pool.mkdir()
[it.start() for it in (peer, node)]
need(until(node.is_ready, 40), "it does not catch up")
is_denied = until(lambda: node.get(payment) == 404, 10, 0.2)
say("GET:", node.get(payment))
sys.exit(int(bool(is_denied)))
