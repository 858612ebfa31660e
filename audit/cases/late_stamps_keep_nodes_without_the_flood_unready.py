"""T288: Five nodes with `--upstream 0`, in a ring, get 450 payments a second from clients whose clocks are up to 90 s behind. One restarts.
From 30 to 60 s later, /readyz is still 503 for much of the time.

With --control the clients' clocks are right.
"""

import random
import sys
import threading
import time

from harness import CONTROL, Node, make, need, now, say, until

nodes = [Node("node", "--no-discovery", "--upstream", "0", listens=True) for _ in range(5)]
for at, node in enumerate(nodes):
    node.flags.append(nodes[(at + 1) % 5])
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes)))


def load(node: Node) -> None:
    while True:
        time.sleep(0.2)
        node.batch([make(created=now() - (0 if CONTROL else random.randrange(90_000))) for _ in range(30)])


for node in nodes[:3]:
    threading.Thread(target=load, args=(node,), daemon=True).start()
time.sleep(3)
nodes[4].stop()
time.sleep(5)
nodes[4].start()
time.sleep(30)
unready = []
for node in nodes * 30:
    time.sleep(0.2)
    unready.append(not node.is_ready())
say(f"unready in {sum(unready)} of {len(unready)} looks")
sys.exit(int(sum(unready) > 15))
