"""T253: Old payments trickle into four listeners by imports, 40 a second. A new node has their whole pool within two seconds, but can
stay unready for over 30. That fails the audit's trial `backoffice` now and then.

With --control the imports have ended before the node starts.
"""

import random
import sys
import threading
import time

from harness import CONTROL, NODES, Node, framed, make, need, now, say, until

for _ in range(4):
    Node("listener", "--no-discovery", *NODES, listens=True).start()
listeners = NODES[:]
need(until(lambda: all(it.is_ready() for it in listeners)))


def import_chain() -> None:
    chain: list[bytes] = []
    for stamp in sorted(now() - random.randrange(6_000_000) for _ in range(5)):
        chain.append(make(chain[-1:], created=stamp))
    random.choice(listeners).ask("/v1/imports", framed(chain))


def load() -> None:
    while True:
        listeners[1].batch([make() for _ in range(50)])
        if not CONTROL:
            import_chain()
        time.sleep(0.125)


for _ in range(1600):
    import_chain()
for _ in range(40):
    listeners[0].accept([make() for _ in range(1000)])
    time.sleep(0.1)
need(until(lambda: all(it.status()["transactions"] == 48_000 for it in listeners), 90))
threading.Thread(target=load, daemon=True).start()
time.sleep(10)
for _ in range(6):
    node, began, count = Node("new", "--no-discovery", *listeners).start(), time.time(), listeners[0].status()["transactions"]
    need(until(lambda node=node, count=count: node.status()["transactions"] >= count, 30, 0.1))
    copied = time.time() - began
    until(node.is_ready, 60, 0.1)
    say(f"it had as many after {copied:.1f} s, and was ready after {time.time() - began:.1f} s")
    if time.time() - began > 30:
        sys.exit(1)
    node.kill()
