"""W7: A new node says `ready` and 404 for a payment that it has only as an orphan, and that every other node serves.

Its clock is 15 s behind, of 20 s that are allowed. So it waits for a parent that has just expired everywhere else.
With --control its clock is right.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, until

Node.timeout_s = 30

flags = ["--ttl", "30s", "--max-clock-error", "20s", "--no-discovery"]
old = Node("old", *flags, listens=True).start()
Node("peer", *flags, old).start()
need(until(lambda: old.get(make()) == 404), "the listener has had no peer")
stamp = now()
parent = make(created=stamp - 19_000)
child = make([parent], created=stamp + 10_000)
old.accept([parent, child])
need(until(lambda: old.get(parent) == 404, 40, 0.2), "the parent does not expire")
new = Node("new", *flags).set_clock_error(0 if CONTROL else -15_000).start(old)
wrong = []
until(
    lambda: new.get(child) == 200 or wrong.extend([time.time()] * (new.get(child) == 404 and new.is_ready())), 25, 0.1
)
print(f"ready and 404 for {wrong[-1] - wrong[0] if wrong else 0:.1f} s; its peer answers {old.get(child)}")
sys.exit(1 if wrong else 0)
