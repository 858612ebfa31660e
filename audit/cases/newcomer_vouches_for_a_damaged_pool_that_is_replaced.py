"""W2029. A node accepts payments, and its peer confirms them and is then away. One of them is damaged, and the node refuses to deny that.
A new peer joins, and gets all the others. The operator then has the node start afresh: its damaged pool is moved aside, and kept.
The newcomer, which never had that payment, vouches for the whole earlier pool. Both then give 404.

With --removed the pool vanishes instead. With --control it stays in its place.
"""

import shutil
import sys
import time

from harness import CONTROL, Node, make, need, say, until

node = Node("node", "--no-discovery", listens=True).start()
holder = Node("holder", "--no-discovery", node).start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, holder))))
payments = node.accept([make() for _ in range(100)])
need(until(lambda: holder.status()["transactions"] == len(payments)))
time.sleep(3)
need(holder.stop() == 0)

# A restart seals the segment, so the node knows the very ID that it loses.
need(node.stop() == 0)
node.start()
time.sleep(3)
node.damage(lost := payments[50])
need(until(lambda: node.get(lost) == 503 and node.status()["transactions"] == len(payments) - 1), "no damage was found")
newcomer = Node("newcomer", "--no-discovery", node).start()
need(until(lambda: newcomer.status()["transactions"] == len(payments) - 1))
time.sleep(35)
say("after the damage:", answers := [it.get(lost) for it in (node, newcomer)])
need(answers == [503, 503])

need(node.stop() == 0)
if "--removed" in sys.argv:
    shutil.rmtree(node.pool)
elif not CONTROL:
    node.pool.rename(node.folder / "pool.old")
node.start()
until(lambda: node.get(lost) == 404, 50, 0.5)
time.sleep(2)
say("in the end:", answers := [it.get(lost) for it in (node, newcomer)], node.status()["may_lack"], node.json("/v1/digest"))
sys.exit(int(404 in answers))
