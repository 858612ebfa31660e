"""W278: A node that only dials has twelve listeners, which form a ring, 20 ms apart. At four of them a client keeps looking up IDs that do not exist.
A wallet pays at the dialler, and asks one of those listeners for the payment as soon as it has the OK. It gets 404, though the dialler is linked
and replies at once. No fault, and no setting but --no-discovery. With --control nobody makes the other lookups.
"""
import itertools
import json
import sys
import threading
import time

from delay import Line
from harness import CONTROL, NODES, Node, id_of, make, need, now, say, until

Line.delay_s = 0.02


def far(node: Node) -> Line:
    return Line(lambda: node.address)


listeners = [Node("listener", "--no-discovery", listens=True) for _ in range(12)]
for at, it in enumerate(listeners):
    it.start(far(listeners[at - 1]), far(listeners[at - 2]))
dialler = Node("dialler", "--no-discovery", *map(far, listeners)).start()
need(until(lambda: all(it.is_ready() for it in NODES) and dialler.status()["peers"]["outbound"] == 12), "they are not ready")
for _ in range(50):
    dialler.pay(make())
    time.sleep(0.1)
links = lambda: {it["id"] for it in dialler.status()["links"]}
before, ends_at = links(), time.time() + 30
misses: list[int] = []


def look_up(node: Node) -> None:
    body = json.dumps({"ids": [id_of(make(created=now() - 50 * at)) for at in range(1000)]}).encode()
    while time.time() < ends_at:
        misses.append(node.ask("/v1/lookups", body)[1].count(b"absent"))


for node in [] if CONTROL else listeners[::3] * 3:
    threading.Thread(target=look_up, args=[node], daemon=True).start()
answers = []
for node in itertools.cycle(listeners[::3]):
    if time.time() > ends_at:
        break
    dialler.pay(payment := make())
    began = time.time()
    answers.append((node.get(payment), time.time() - began))
    time.sleep(0.05)
need(links() == before, "a link was lost")
denied = [took for status, took in answers if status == 404]
say(f"other misses: {sum(misses) // 120} a second at each of four listeners; the slowest 404 took {max(denied, default=0):.2f} s")
print(f"404s for a payment that a linked, answering peer had accepted: {len(denied)} of {len(answers)}")
sys.exit(int(any(took < 0.9 for took in denied)))
