"""W290: KP8, RY1: a node whose `roll` and one `.count` are gone takes its own, intact segment for foreign, and denies the payments in it.

Both are removed while it runs, and it has 7 s to notice. With --control only the `.count` is.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, until

node = Node("node").start()
parents = node.accept([make() for _ in range(20)])
node.stop()
child = node.start().pay(make([parents[0]]))
need(until(lambda: "-" in node.segments()[0].name), "the segment was not sealed")
time.sleep(1)
for file in [*node.pool.glob(f"{node.segments()[0].stem}*.count"), *([] if CONTROL else [node.pool / "roll"])]:
    file.unlink()
time.sleep(7)
need(node.stop() == 0)
node.start()
time.sleep(7)
status, listing = node.ask("/v1/admissions?follow=false")
is_orphan = status == 200 and child.encode() in listing and f'"id":"{id_of(parents[0])}"'.encode() not in listing
denied = [node.get(it) for it in parents].count(404)
print(f"damage_found {node.status()['damage_found']}; child listed without its parent: {is_orphan}; denied, of 20: {denied}")
sys.exit(1 if denied or is_orphan else 0)
