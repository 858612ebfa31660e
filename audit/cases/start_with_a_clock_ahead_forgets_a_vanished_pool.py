"""W374: A node has started without its pool's volume, and rightly gives no digest. It is restarted with a clock that is three hours ahead, and
the clock is put right. It then gives a whole digest without the payment that it knows it lacks, until its next restart.
With --alone it is a network of one, which also gives 404.

In the control the clock goes wrong just after that restart.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peers = [] if "--alone" in sys.argv else [Node("peer", listens=True).start()]
node = Node("node", *peers).set_clock_error(0).start()
need(until(lambda: node.get(make()) == 404))
[it.stop() for it in peers]
node.pay(payment := make())
node.stop()
node.pool.rename(ROOT / "volume")
node.pool.mkdir()
[it.start() for it in (*peers, node)]
need(until(node.is_ready, 40) and node.ask("/v1/digest")[0] == 503, "it does not doubt")
node.stop()
node.set_clock_error(0 if CONTROL else 3 * 3_600_000).start()
node.set_clock_error(3 * 3_600_000)
time.sleep(3)
node.set_clock_error(0)
time.sleep(5)
need(until(node.is_ready, 40), "it does not catch up")
is_whole = until(lambda: node.ask("/v1/digest")[0] == 200, 5, 0.5)
say("GET:", answer := node.get(payment), "and a digest:", node.ask("/v1/digest"))
sys.exit(int(is_whole or answer == 404))
