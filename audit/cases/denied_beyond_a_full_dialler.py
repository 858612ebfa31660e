"""W35: during an upgrade, a full node of $TIDEWIRE_0_2_1 dials both a payment's holder and another listener. That one gives 404s and whole
digests without the payment, for as long as it is watched. With --control the full node is of this release.
"""
import os
import sys
import time

from harness import BINARY, CONTROL, NODES, Node, make, need, say, until

holder = Node("holder", "--no-discovery", listens=True).start()
whole = Node("whole", "--no-discovery", listens=True).start()
asked = Node("asked", "--no-discovery", whole, listens=True).start()
middle = Node("middle", "--no-discovery", "--max-pool-size", "16MiB", holder, asked, program=BINARY if CONTROL else os.environ["TIDEWIRE_0_2_1"]).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
for _ in range(10):
    asked.accept([make(size=50_000) for _ in range(50)])
need(until(lambda: middle.submit(make()) == "busy" and not middle.is_ready()), "the pool in the middle did not fill")
time.sleep(15)
payments = holder.accept([make() for _ in range(100)])
time.sleep(30)
need(not middle.holds(payments[-1]), "the pool in the middle had room after all")
answers = []
for _ in range(20):
    answers.append(asked.get(payments[-1]))
    time.sleep(1)
say(f"30 to 50 s after the OK: {answers}; /readyz {asked.ask('/readyz')[0]}, a whole digest {asked.ask('/v1/digest')[0]}")
print(f"404s for an accepted payment: {answers.count(404)} of {len(answers)}")
sys.exit(int(404 in answers))
