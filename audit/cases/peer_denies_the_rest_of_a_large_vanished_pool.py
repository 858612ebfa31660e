"""W349: A node accepts 20,000 payments while its peer is down, is stopped cleanly, and starts without its pool's volume. It has recorded only
16,384 of them. It refuses the others itself, but tells its peer "no", so that gives 404. With --resent the clients send the first
17,000 again, and the node itself must still refuse the others.

In the control it has accepted 10,000.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(lambda: node.get(make()) == 404))
peer.stop()
payments = [it for _ in range(10 if CONTROL else 20) for it in node.accept([make(size=60) for _ in range(1000)])]
time.sleep(2)
node.stop()
node.pool.rename(ROOT / "volume")
node.pool.mkdir()
[it.start() for it in (peer, node)]
need(until(lambda: node.is_ready() and peer.get(make()) == 404, 40), "they do not catch up")
if "--resent" in sys.argv:
    node.accept(payments[:-3000])
time.sleep(3)
answers = [node.get(payments[-1]), peer.get(payments[-1]), node.ask("/v1/digest")[0]]
say("GET of the last at the node and at its peer, and a digest:", answers)
sys.exit(int(answers != [503] * 3))
