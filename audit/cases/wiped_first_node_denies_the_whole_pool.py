"""W296: a node that comes back with an empty disk catches up before it answers. The README's first node, which has no seed, does not.

Two listeners dial it, and each other. It is killed, and is back with an empty folder and the same settings. Until it has the pool again it
must not be ready, deny a payment, or give a digest. Its peers are paused for its first 5 s, or with --no-pause not at all. With --control
only `pool` is removed.
"""

import shutil
import signal
import sys
import threading
import time

from harness import CONTROL, NODES, Node, make, need, until

first = Node("first", listens=True).start()
others = [Node("other", first, listens=True) for _ in range(2)]
others[0].start(), others[1].start(others[0])
need(until(lambda: all(it.is_ready() for it in NODES)))
payments = first.accept([make() for _ in range(100)])
need(until(lambda: all(it.status()["transactions"] == 100 for it in others)))
time.sleep(6)
first.kill()
shutil.rmtree(first.pool if CONTROL else first.folder)
time.sleep(3)
paused = [] if "--no-pause" in sys.argv else others
for it in paused:
    it.process.send_signal(signal.SIGSTOP)
first.start()
threading.Timer(5, lambda: [it.process.send_signal(signal.SIGCONT) for it in paused]).start()

began, last, wrong = time.time(), 0.0, {"404": 0, "short digest": 0, "short listing": 0, "ready": 0}
while time.time() < began + 60:
    is_ready = first.is_ready()
    if first.status()["transactions"] == 100:
        break
    listing = first.ask("/v1/admissions?follow=false")
    seen = {
        "404": first.get(payments[0]) == 404,
        "short digest": first.json("/v1/digest").get("count", 100) < 100,
        "short listing": listing[0] == 200 and listing[1].count(b'"id"') < 100,
        "ready": is_ready,
    }
    wrong = {kind: count + seen[kind] for kind, count in wrong.items()}
    last = time.time() - began if any(seen.values()) else last
    time.sleep(0.05)
need(first.status()["transactions"] == 100, "the pool does not come back")
print(f"{wrong}, for {last:.1f} s; wrong answers: {sum(wrong.values())}")
sys.exit(1 if any(wrong.values()) else 0)
