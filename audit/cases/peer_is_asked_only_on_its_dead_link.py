"""W285: Two listeners have dialled each other, and one connection goes silent. The peer answers on the other, and its payment is denied.

The peer has --max-upload, and accepts 60 large payments just as a firewall forgets the node's connection to it. With --control both
connections stay alive.
"""

import sys
import time

from delay import Line
from harness import CONTROL, Node, make, need, say, until


def trial() -> int:
    seed = Node("seed", "--no-discovery", listens=True).start()
    peer: Node
    line = Line(lambda: peer.address)
    node = Node("node", "--no-discovery", seed, line, listens=True)
    peer = Node("peer", "--no-discovery", node, "--max-upload", "128KiB", listens=True).start()
    node.start()
    need(until(lambda: peer.is_ready() and node.is_ready() and len(node.status()["links"]) == 3), "the nodes did not link")
    first = peer.pay(make())
    need(until(lambda: seed.holds(first) and node.get(make()) == 404), "the node denies nothing")
    time.sleep(3)
    line.delay_s = 0 if CONTROL else 1000
    payments = peer.accepted([make(size=30_000) for _ in range(60)])
    need(len(payments) == 60, "the payments were not accepted")
    answers = [node.get(it) for it in payments[-3:]]
    say("three GETs in a row:", answers)
    for it in (peer, node, seed):
        it.kill()
    return answers.count(404)


denied = sum(trial() for _ in range(3))
print(f"404s for payments that a linked, answering peer had accepted: {denied}")
sys.exit(1 if denied else 0)
