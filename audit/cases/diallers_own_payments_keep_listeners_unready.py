"""T300: With no fault, all nodes are ready.

A node that only dials is all that joins five listeners. Its own clients pay 300 a second, with clocks that are 1.5 s ahead.
Three listeners are its first hops. The other two are fed by pulls alone, and are never ready. With --control the clocks are right.
"""

from harness import *

listeners = [Node(f"listener{at}", "--no-discovery", listens=True).start() for at in range(5)]
dialler = Node("dialler", "--no-discovery", *listeners).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
began, looks, ready = time.time(), 0, [0] * 5
while time.time() - began < 30:
    dialler.accept([make(created=now() + (0 if CONTROL else 1500)) for _ in range(30)])
    time.sleep(0.09)
    if time.time() - began > 15:
        looks, ready = looks + 1, [count + it.is_ready() for count, it in zip(ready, listeners)]
say(f"of {looks} looks, the listeners were ready in {ready}")
sys.exit(1 if min(ready) < looks / 2 else 0)
