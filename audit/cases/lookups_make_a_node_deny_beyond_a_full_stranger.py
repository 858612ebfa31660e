"""W550: a full node is all that joins a payment's holder to the node that is asked, and has dialled that after it had caught up.
A ledger looks up 10,000 unknown IDs a second there, which is more than the full node forwards. The holder's payments then get 404.
"""

import collections
import json
import os
import sys
import threading
import time

from harness import NODES, Node, framed, make, need, now, say, until

holder = Node("holder", "--no-discovery", listens=True).start()
whole = Node("whole", "--no-discovery", listens=True).start()
asked = Node("asked", "--no-discovery", whole, listens=True).start()
need(until(asked.is_ready), "it is not ready")
time.sleep(1)
full = Node("full", "--no-discovery", "--max-pool-size", "16MiB", holder, asked, listens=True).start()
need(until(lambda: all(it.is_ready() for it in NODES) and len(asked.status()["links"]) == 2), "they are not ready")
for _ in range(7):
    batch = framed([make(size=50_000) for _ in range(50)])
    for node in NODES:
        node.ask("/v1/imports", batch)
need(until(lambda: "largest size" in str(full.status()["busy"])), "the small pool did not fill")
time.sleep(5)
need(until(lambda: asked.get(make()) == 404, 60, 0.5), "no 404 is given")


def look_up() -> None:
    while True:
        began = time.time()
        ids = [f"{now():016x}{os.urandom(32).hex()}" for _ in range(1000)]
        asked.ask("/v1/lookups", json.dumps({"ids": ids}).encode())
        time.sleep(max(0, began + 0.1 - time.time()))


threading.Thread(target=look_up, daemon=True).start()
time.sleep(5)

answers: collections.Counter[int | None] = collections.Counter()
for _ in range(20):
    holder.pay(payment := make())
    time.sleep(0.5)
    answers[asked.get(payment)] += 1
    if answers[404] >= 5:
        break
say(f"answers half a second after the OK: {dict(answers)}")
print(f"404s for accepted payments: {answers[404]} of {answers.total()}")
sys.exit(int(answers[404] > 0))
