"""W307: A row of seven full listeners, each with three full diallers, joins a payment's holder to the node that is asked. That has one more peer.
Its question does not get to the end of the row, and it gives 404s for as long as it is watched.

With --control the row has three listeners, so that the fuel is enough.
"""

import sys
import time

from harness import CONTROL, NODES, Node, framed, make, need, say, until

SMALL = ("--no-discovery", "--max-pool-size", "16MiB")

holder = Node("holder", "--no-discovery", listens=True).start()
whole = Node("whole", "--no-discovery", listens=True).start()
last = holder
for _ in range(3 if CONTROL else 7):
    last = Node("full", *SMALL, last, listens=True).start()
    for _ in range(3):
        Node("dialler", *SMALL, last).start()
asked = Node("asked", "--no-discovery", last, whole).start()
need(until(lambda: all(it.is_ready() for it in NODES), 60), "they are not ready")
for _ in range(7):
    batch = framed([make(size=50_000) for _ in range(50)])
    for node in NODES:
        node.ask("/v1/imports", batch)
need(until(lambda: all("largest size" in str(it.status()["busy"]) for it in NODES[2:-1])), "the small pools did not fill")
time.sleep(15)

holder.pay(payment := make())
time.sleep(30)
answers: list[int | None] = []
for _ in range(10):
    answers.append(asked.get(payment))
    time.sleep(1)
say(f"from 30 s after the OK on: {answers}; /readyz {asked.ask('/readyz')[0]}, a whole digest {asked.ask('/v1/digest')[0]}")
print(f"404s for an accepted payment: {answers.count(404)} of {len(answers)}")
sys.exit(int(404 in answers))
