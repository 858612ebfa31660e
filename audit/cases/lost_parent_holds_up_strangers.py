"""N22: When damage takes the only copy of one parent, payments that have nothing to do with it are held up too.

The node's streams give nothing that is admitted later, and it confirms no child, until that parent has expired.
With --control the damage takes the child, so that nothing is left without its parent.
"""

import sys

from harness import CONTROL, Node, make, need, until

peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("damaged", "--no-discovery").start()
parent = make()
child = make([parent])
node.accept([parent, child])
node.stop()
node.damage(child if CONTROL else parent)
node.start(peer)
need(until(lambda: node.get(child if CONTROL else parent) != 200 and node.status()["damage_found"]), "the damage was not found")

other, cursors = peer.pay(make()), []
need(until(lambda: node.holds(other)), "the nodes did not link")


def is_given():
    page = node.json("/v1/admissions/page" + (f"?after={cursors[-1]}" if cursors else ""))
    cursors.append(page["next"])
    return any(line["id"] == other for line in page["admissions"])


is_streamed = until(is_given, 30, 0.5)
code = node.submit(make([other]))
print(f"Another payment is held. A new follower gets it: {is_streamed}. Its child: {code}. Ready: {node.is_ready()}")
sys.exit(0 if is_streamed and code == "accepted" else 1)
