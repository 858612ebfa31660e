"""N54: Two walks through a ferry each pass over what the other end lacks, so plain payments in a large slice wait for a minute.

`left` and `right` are linked only by `middle`, which is full. There is no fault. `left` accepts 6,000 payments with one stamp, and `right`
one more. All cross. Then each accepts one more with that stamp. With --control there are 3,000 in place of 6,000.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say, until

middle = Node("middle", "--no-discovery", "--max-pool-size", "16MiB", listens=True).start()
left, right = (Node(name, "--no-discovery", middle, listens=True).start() for name in ("left", "right"))
# These send the receipts that a full node cannot.
beside = [Node("beside", "--no-discovery", it).start() for it in (left, right)]
need(until(lambda: all(it.is_ready() for it in [middle, left, right, *beside])))
for _ in range(8):
    left.accept([make(size=50_000) for _ in range(50)])
    time.sleep(0.3)
need(until(lambda: middle.submit(make()) == "busy"), "the pool in the middle did not fill")
while middle.holds(left.accept([make(size=2000) for _ in range(200)])[-1]) or time.sleep(0.5):
    pass
agree = lambda: left.status()["transactions"] == right.status()["transactions"]
need(until(agree))

stamp = now() - 10_000
left.accept([make(created=stamp) for _ in range(3000 if CONTROL else 6000)])
need(until(agree), "the slice did not cross")
time.sleep(3)
right.accept([make(created=stamp)])
need(until(agree), "the next did not cross")
time.sleep(3)

began, (hers, his) = time.time(), (it.accept([make(created=stamp)])[0] for it in (left, right))
has_crossed = lambda: right.holds(hers) and left.holds(his)
while not until(has_crossed, 10, 0.5) and time.time() - began < 80:
    say(f"after {time.time() - began:.0f} s the answers are {right.get(hers)} and {left.get(his)}")
say(f"crossed: {has_crossed()}, after {time.time() - began:.0f} s")
sys.exit(1 if time.time() - began > 30 else 0)
