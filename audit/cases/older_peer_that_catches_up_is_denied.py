"""W284: During an upgrade, a node denies payments that its outbound peer of the last release has just accepted, while that catches up.

That peer is restarted under a load of about 700 a second, on lines of 100 ms. Once it is linked again, each payment that it accepts
is asked for at the new node. With --control the peer is of the new release too.
"""

import collections
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from delay import Line
from harness import BINARY, CONTROL, NODES, Node, make, need, say, until

seed = Node("seed", "--no-discovery", listens=True).start()
peer: Node
to_seed, to_peer = Line(lambda: seed.address), Line(lambda: peer.address)
to_seed.delay_s = to_peer.delay_s = 0.1
peer = Node("peer", "--no-discovery", to_seed, listens=True, program=BINARY if CONTROL else os.environ["TIDEWIRE_0_2_1"]).start()
node = Node("node", "--no-discovery", seed, to_peer).start()
need(until(lambda: all(it.is_ready() for it in NODES) and node.status()["peers"]["outbound"] == 2), "the nodes are not ready")


def load() -> None:
    while True:
        seed.batch([make() for _ in range(10)])
        time.sleep(0.01)


def pay_and_ask(number: int) -> int | str:
    time.sleep(0.05 * number)
    payment = make()
    return node.get(payment) if peer.submit(payment) == "accepted" else "not accepted"


threading.Thread(target=load, daemon=True).start()
answers: collections.Counter[int | str] = collections.Counter()
for _ in range(4):
    time.sleep(3)
    peer.kill()
    time.sleep(2)
    key = peer.start().status()["key"]
    need(until(lambda key=key: any(it["key"] == key for it in node.status()["links"])), "the peer was not dialled again")
    these = collections.Counter(ThreadPoolExecutor(60).map(pay_and_ask, range(60)))
    say(dict(these))
    answers += these
need(answers["not accepted"] < 120, "too few were accepted")
print(f"404s for payments that a linked outbound peer had accepted: {answers[404]} of 240")
sys.exit(1 if answers[404] else 0)
