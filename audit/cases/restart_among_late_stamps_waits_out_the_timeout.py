"""T55: A line of three takes 1,000 tx/s at its ends, 5% with stamps up to 100 s off. The middle node is down for 2 s.

All should be ready again within 30 s of its return. With --control no stamp is off.
"""

import random
import sys
import threading
import time

from harness import CONTROL, Node, make, need, now, say, until

first = Node("first", "--no-discovery", listens=True).start()
middle = Node("middle", "--no-discovery", first, listens=True).start()
last = Node("last", "--no-discovery", middle).start()
are_ready = lambda: all(it.is_ready() for it in (first, middle, last))
need(until(are_ready), "they are not ready")
error = lambda: 0 if CONTROL or random.random() > 0.05 else random.randint(-100_000, 100_000)


def offer(node, ends_at):
    while (began := time.time()) < ends_at:
        node.batch([make(size=200, created=now() + error()) for _ in range(25)])
        time.sleep(max(0, began + 0.05 - time.time()))


for node in (first, last):
    threading.Thread(target=offer, args=(node, time.time() + 70), daemon=True).start()
time.sleep(8)
middle.kill()
time.sleep(2)
began = middle.start() and time.time()
until(are_ready, 55, 0.1)
say(f"all were ready {time.time() - began:.1f} s after its return")
sys.exit(1 if time.time() - began > 30 else 0)
