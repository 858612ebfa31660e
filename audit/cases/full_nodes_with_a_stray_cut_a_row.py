"""N53: Full nodes in a row that each have one submission with no receipt cut their ends off from each other.

Eight full nodes are all that links two with room. Each of the eight accepted one payment while it was cut off, before it was full.
Then one end accepts a payment, which must reach the other. With --control, the eight accepted nothing.
"""

import os
import sys
import time

from harness import CONTROL, Node, make, need, say, until

COUNT = int(os.environ.get("COUNT", 8))
filling = [make(size=50_000) for _ in range(400)]
left = Node("left", "--no-discovery", listens=True).start()
row = [Node("full", "--no-discovery", listens=True) for _ in range(COUNT)]
right = Node("right", "--no-discovery", listens=True)
for at in range(0, 400, 50):
    left.accept(filling[at : at + 50])
for node in [*row, right]:
    node.start(left)
    need(until(lambda: node.status()["transactions"] == 400))
for node in [*row, right]:
    node.stop()
left.kill()
for node in [] if CONTROL else row:
    node.start()
    need(until(lambda: node.submit(make()) == "accepted", 20, 0.2))
    time.sleep(1.5)
    node.kill()
left.start()
for before, node in zip([left, *row], row):
    node.start("--max-pool-size", "16MiB", before)
right.start(row[-1])
need(until(lambda: all(node.submit(make()) == "busy" for node in row)))
time.sleep(10)
say("peers:", [sum(node.status()["peers"][it] for it in ("inbound", "outbound")) for node in [left, *row, right]])
took = []
for _ in range(2):
    payment, began = make(), time.time()
    need(until(lambda: left.submit(payment) == "accepted", 20, 0.5))
    until(lambda: right.holds(payment), 45, 0.2)
    took.append(time.time() - began)
    say(f"after {took[-1]:.0f} s the other end answers {right.get(payment)}")
sys.exit(1 if max(took) > 30 else 0)
