"""W358: Two bridges pass over a payment dated an hour and 3 s ahead, which is spent 5 s later.

Their nodes are cut apart by then. As the guide demands, neither is of 0.2.0, so both must make the same bytes of the child.
"""

import sys
import time

from bridging import BRIDGE, BRIDGE_NODE, LOG, Legacy, carriers, payment
from delay import Line
from harness import NODES, Node, need, now, say, spawn, until


def start_node(*flags: str) -> Node:
    return Node("node", "--no-discovery", *flags, listens=True, program=BRIDGE_NODE).start()


legacy, first, is_cut = Legacy(), start_node(), False
line = Line(lambda: None if is_cut else first.address)
line.delay_s = 0.4
second = start_node("--peer", start_node("--peer", line.address).address)
start_node("--peer", first.address)
need(until(lambda: all(it.is_ready() for it in NODES)))
for node in first, second:
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", legacy.address, stderr=LOG.open("a"))
legacy.pay(probe := payment(now()))
need(until(lambda: carriers(first, probe)))
time.sleep(16)
parents = [payment(now() + 3_603_000) for _ in range(100)]
legacy.pay(*parents)
is_cut = True
line.close()
time.sleep(5)
children = []
for parent in parents:
    children.append(payment(now(), [parent]))
    legacy.pay(children[-1])
    time.sleep(0.1)
time.sleep(22)
is_cut = False
time.sleep(25)
counts = [len(carriers(first, it)) for it in children]
need(all(counts), LOG.read_text()[-500:])
say(f"{len(counts) - counts.count(1)} of {len(counts)} children are two transactions")
sys.exit(0 if set(counts) == {1} else 1)
