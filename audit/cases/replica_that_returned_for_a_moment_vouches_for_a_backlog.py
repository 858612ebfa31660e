"""W2026. A node accepts a backlog while its only peer is down. That peer comes back on a thin line, gets a little, and dies.
A second peer then takes all, which empties the pledge, and is stopped. A minute later the node is restarted, and one record is damaged.
The first peer has never had that payment, and must not vouch for it.

With --afresh nothing is damaged: the node is stopped, and starts afresh with its pool aside.
With --control the first peer does not come back for that moment.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from importing import listing
from thin_line import Line

node = Node("node", "--no-discovery", listens=True).start()
line = Line(lambda: node.address)
first, second = Node("first", "--no-discovery", line).start(), Node("second", "--no-discovery", node)
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, first))))
first.pay(make())
time.sleep(4)
need(first.stop() == 0)
time.sleep(4)
payments = node.accept([make(size=2000) for _ in range(2500)])
time.sleep(8)

held: set[str] = set()
if not CONTROL:
    line.rate = 100_000
    first.start()
    time.sleep(3)
    held = set(listing(first))
    first.kill()
    line.close()
    line.rate = None
lacking = [it for it in payments if id_of(it) not in held]
need(len(lacking) > 200, "it was not behind")
time.sleep(2)
second.start()
need(until(lambda: len(listing(second)) == len(payments) + 1, 30, 0.5))
time.sleep(5)
need(second.stop() == 0)
time.sleep(40)

need(node.stop() == 0)
lost = lacking[len(lacking) // 2]
if "--afresh" in sys.argv:
    node.pool.rename(node.folder / "pool.aside")
else:
    node.damage(lost)
node.start()
first.start()
until(lambda: node.get(lost) != 503, 45, 0.5)
say("the first peer had lacked", len(lacking), "; it has the last:", id_of(payments[-1]) in held)
say("GET:", answer := node.get(lost), "; a digest counts", node.json("/v1/digest").get("count"), "of", len(payments) + 1)
sys.exit(int(answer == 404))
