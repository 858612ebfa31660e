"""T66: Under load, a node whose clock is 70 s ahead, which is allowed, holds everything after a heal, but is not ready for 30 s.

It dials one listener, which accepts 2,000 payments a second with the right time. The cut lasts 35 s. The case fails if the node
is not ready within 20 s of the heal. With --control its clock is right, and that takes 2 s.
"""

import sys
import threading
import time

from harness import CONTROL, Node, Proxy, make, need, say, until


def pay():
    while True:
        began = time.time()
        core.batch([make(size=150) for _ in range(200)])
        time.sleep(max(0, began + 0.1 - time.time()))


is_cut = False
core = Node("core", "--no-discovery", listens=True).start()
line = Proxy(lambda: None if is_cut else core.address)
node = Node("node", "--no-discovery", line).set_clock_error(0 if CONTROL else 70_000).start()
need(until(node.is_ready))
threading.Thread(target=pay, daemon=True).start()
time.sleep(10)
is_cut = True
line.close()
time.sleep(35)
is_cut, began = False, time.time()
while not until(node.is_ready, 5) and time.time() < began + 60:
    status = node.status()
    say(f"it lacks {core.status()['transactions'] - status['transactions']}, and says: {status['not_ready']}")
say(f"ready: {node.is_ready()}, {time.time() - began:.0f} s after the heal")
sys.exit(time.time() - began > 20)
