"""T960: After a power cut of a whole network, no node gives a 404 or a digest for as long as some node is always restarting.

48 listeners, each of which dials three, take some payments and are all killed. They start together. From then on a third of them
restart in turn, one a second, and ten payments a second come in. The case fails unless all the others give a digest, and a 404 for
a stamp from before the cut, within 90 s. It fails too if one of them denies a payment from before the cut.
With --control, nobody restarts.
"""

import itertools
import sys
import threading
import time

from harness import CONTROL, Node, make, need, say, until

COUNT = 48
nodes = [Node("node", "--no-discovery", listens=True) for _ in range(COUNT)]
for at, node in enumerate(nodes):
    node.flags += [nodes[(at + step) % COUNT] for step in (1, 7, 20)]
restarting, lasting = nodes[::3], [node for at, node in enumerate(nodes) if at % 3]

for node in nodes:
    node.launch()
need(until(lambda: all(node.ask("/v1/digest")[0] == 200 for node in nodes), 90, 0.5), "the network did not form")
history, absent = lasting[0].accept([make() for _ in range(100)]), make()
need(until(lambda: all(node.status()["transactions"] == 100 for node in nodes)))
time.sleep(2)
for node in nodes:
    node.process.kill()
for node in nodes:
    node.kill()

is_over = threading.Event()


def restart_in_turn() -> None:
    for down, following in itertools.pairwise(itertools.cycle(restarting)):
        down.launch()
        following.kill()
        lasting[0].batch([make() for _ in range(10)])
        if is_over.wait(1):
            return


began = time.time()
for node in nodes[0 if CONTROL else 1 :]:
    node.launch()
restarter = threading.Thread(target=(lambda: None) if CONTROL else restart_in_turn)
restarter.start()

waiting, denied = list(lasting), 0
while waiting and time.time() - began < 90:
    denied += sum(node.get(history[0]) == 404 for node in waiting)
    waiting = [node for node in waiting if node.get(absent) != 404 or node.ask("/v1/digest")[0] != 200]
    time.sleep(0.5)
is_over.set()
restarter.join()
say(f"{len(lasting) - len(waiting)} of {len(lasting)} have given a 404 and a digest after {time.time() - began:.0f} s; {denied} wrong")
sys.exit(bool(denied or waiting))
