"""W2027. As W2027's case, but the node is killed, and the operator renames the pool that is aside, within the node's folder, while the node runs.
That gives up nothing, so the node must deny nothing of it.

With --control it keeps its name.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until
from importing import listing
from thin_line import Line

node = Node("node", "--no-discovery", listens=True).start()
line = Line(lambda: node.address)
behind, source = Node("behind", "--no-discovery", line).start(), Node("source", "--no-discovery", node)
source.start()
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, behind, source))))
behind.pay(make())
time.sleep(4)

line.rate = 100_000
payments = source.accept([make(size=2000) for _ in range(2500)])
need(until(lambda: node.status()["transactions"] == len(payments) + 1))
need(source.stop() == 0)
last = behind.pay(make())
need(until(lambda: node.holds(last)))
time.sleep(2)
node.kill()
time.sleep(3)
line.close()
line.rate = None
held = set(listing(behind))
lacking = [it for it in payments if id_of(it) not in held]
need(len(lacking) > 200, "it was not behind")

node.pool.rename(node.folder / "pool.aside")
node.start()
time.sleep(5)
if not CONTROL:
    (node.folder / "pool.aside").rename(node.folder / "pool.keep")
lost = lacking[len(lacking) // 2]
until(lambda: node.get(lost) != 503, 45, 0.5)
say("the peer had lacked", len(lacking), "; GET:", answer := node.get(lost))
say("a digest counts", node.json("/v1/digest").get("count"), "of", len(payments) + 2)
sys.exit(int(answer == 404))
