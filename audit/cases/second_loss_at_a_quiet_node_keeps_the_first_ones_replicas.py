"""W2031. A node has two sealed segments. An early peer had only the first, and a later peer had both. Both peers are away.
The first file is cut short, and some seconds later the second, while the node admits nothing. The early peer comes back.
It may vouch for the first loss, and the node has not noticed that there is another. Accepted payments of the second get 404.

With --control the node accepts one payment between the two losses.
"""

import os
import sys
import time

from harness import CONTROL, Node, make, need, say, until


def pay_and_seal(peer: Node) -> list[bytes]:
    peer.start()
    need(until(lambda: node.get(make()) == 404, 60))
    payments = node.accept([make() for _ in range(100)])
    need(until(lambda: peer.status()["transactions"] == node.status()["transactions"]))
    time.sleep(3)
    need(node.stop() == 0)
    node.start()
    need(until(lambda: node.get(make()) == 404, 60))
    time.sleep(3)
    return list(payments)


def cut_short(payment: bytes) -> None:
    (segment,) = (it for it in node.segments() if payment in it.read_bytes())
    count = node.status()["transactions"]
    os.truncate(segment, segment.read_bytes().index(payment))
    need(until(lambda: node.status()["transactions"] < count), "no damage was found")
    time.sleep(2)


node = Node("node", "--no-discovery", listens=True).start()
early, late = Node("early", "--no-discovery", node), Node("late", "--no-discovery", node)
first = pay_and_seal(early)
node.pay(make())
time.sleep(3)
need(early.stop() == 0)
second = pay_and_seal(late)
need(late.stop() == 0)

cut_short(first[50])
if CONTROL:
    node.pay(make())
cut_short(lost := second[50])
early.start()
until(lambda: node.get(lost) != 503, 50, 0.5)
say("GET:", answer := node.get(lost), node.status()["may_lack"], node.json("/v1/digest"))
sys.exit(int(answer == 404))
