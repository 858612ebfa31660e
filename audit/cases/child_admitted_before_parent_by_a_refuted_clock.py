"""W10: A new node whose clock is ahead admits children before their parents, which have not expired, though its peer
refutes the clock.

The first echo refutes it, but the span of stamps that are alive moves back only at the next tick. What is pulled
until then does not wait for parents before the old span. With --control the clock is right.
"""

import json
import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, until

Node.timeout_s = 30

flags = ["--ttl", "25s", "--max-clock-error", "5s", "--no-discovery"]
early = 0
for run in range(20):
    old, stamp = Node(f"old{run}", *flags, listens=True).start(), now()
    parent = make(created=stamp - 4500)
    child = make([parent], created=stamp + 4500)
    old.accept([parent, child])
    old.kill()
    old.start()
    # By this clock the parent has expired, and the child has not.
    new = Node(f"new{run}", *flags).set_clock_error(0 if CONTROL else 27_000).start(old)
    time.sleep(0.3)
    need(until(lambda: new.status()["transactions"] == 2, 15), "it does not catch up")
    # One peer's word is not enough to have the parent listed.
    new.set_clock_error(0)
    need(until(lambda: new.holds(parent), 15), "it does not serve the parent")
    order = [json.loads(line)["id"] for line in new.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()]
    early += order == [id_of(child), id_of(parent)]
    [node.kill() for node in (old, new)]
print(f"{early} of 20 new nodes list the child before its parent")
sys.exit(1 if early else 0)
