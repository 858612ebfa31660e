"""W126: After a blackout, a listener waits 3 s for its former diallers, but those that were restarted too and have several seeds take longer.

Twelve diallers have four seeds, of which three are down throughout. The listener and the diallers are killed. The diallers are
started first, and each accepts a payment. The listener follows 20 s later. With --control the diallers have that seed alone.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

others = [] if CONTROL else [Node("down", listens=True) for _ in range(3)]
listener = Node("listener", listens=True).start()
diallers = [Node("dialler", *others, listener).start() for _ in range(12)]
nodes = [listener, *diallers]
need(until(lambda: all(it.is_ready() for it in nodes)), "they are not ready")
time.sleep(3)
for it in nodes:
    it.kill()
for it in diallers:
    it.start()
    time.sleep(0.4)
payments = [it.pay(make()) for it in diallers]
time.sleep(20)
listener.start()
began, denials = time.time(), {}
while time.time() - began < 40 and not all(it.holds(payment) for it in nodes for payment in payments):
    for node in nodes:
        if any(node.get(it) == 404 for it in payments):
            denials.setdefault(node.folder.name, []).append(round(time.time() - began, 1))
    time.sleep(0.03)
say(f"all had all after {time.time() - began:.1f} s. 404s, from and until:", {name: (at[0], at[-1]) for name, at in denials.items()})
sys.exit(1 if denials else 0)
