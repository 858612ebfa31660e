"""N3: A new, wiped or healed node never gets a long chain whose members share a stamp, nor most of what is stamped
later.

A client stamps max(now, its parents' created), so all descendants of a payment that was stamped ahead share its
stamp. Once the puller has 8,192 of a slice it asks page by page, by hash, so nearly all that comes are orphans,
which are dropped and pulled again. With --control the same payments have no parents.
"""

import sys
import time

from harness import CONTROL, Node, make

Node.timeout_s = 30

old = Node("old", "--no-discovery", listens=True).start()
created, tip = int(time.time() * 1000) - 60_000, None
for _ in range(80):
    old.accept([tip := make([tip] if tip and not CONTROL else [], created=created) for _ in range(1000)])
time.sleep(12)
new = Node("new", "--no-discovery").start(old)
for second in range(10, 61, 10):
    time.sleep(5)
    [payment] = old.accept([make()])
    time.sleep(5)
    status = new.status()
    received = sum(link["received_bytes"] for link in status["links"])
    print(
        f"{second} s: it holds {status['transactions']} of {old.status()['transactions']}, has received {received >> 20} MiB, "
        f"ready: {new.is_ready()}, an unrelated payment of 5 s ago: {new.get(payment)}",
        flush=True,
    )
    if new.is_ready() and new.get(tip) == 200:
        sys.exit(0)
sys.exit(1)
