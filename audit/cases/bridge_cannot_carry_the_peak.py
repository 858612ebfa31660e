"""T199: A bridge whose node has a far peer carries a third of the peak, so payments cross minutes late.

The node has a near peer, and one that is 200 ms away there and back. The legacy network has 7,000 payments a second, and 1,000 in
the control. ROUND_TRIP_S=0 and LOAD_S=60 show it on loopback too.
"""

import os
import sys
import time

from bridging import BRIDGE_NODE, Legacy, payment, start_bridge
from delay import Line
from harness import CONTROL, NODES, Node, need, now, say, until

RATE, LOAD_S = 1000 if CONTROL else 7000, int(os.environ.get("LOAD_S", "30"))
near = Node("near", "--no-discovery", listens=True, program=BRIDGE_NODE).start()
far = Node("far", near, "--no-discovery", listens=True, program=BRIDGE_NODE).start()
line = Line(lambda: far.address)
line.delay_s = float(os.environ.get("ROUND_TRIP_S", "0.2")) / 2
node = Node("bridged", near, line, "--no-discovery", program=BRIDGE_NODE).start()
need(until(lambda: all(it.is_ready() for it in NODES) and node.status()["peers"]["outbound"] == 2))
legacy = Legacy()
start_bridge(node.api, legacy.address)
time.sleep(2)
began, sent, worst_s = time.monotonic(), 0, 0.0
for tick in range(1, 20 * LOAD_S + 1):
    legacy.pay(*(payment(now()) for _ in range(RATE // 20)))
    sent += RATE // 20
    time.sleep(max(0, began + tick / 20 - time.monotonic()))
    if tick % 200 == 0:
        crossed = node.status()["transactions"]
        worst_s = max(worst_s, behind_s := (sent - crossed) / RATE)
        say(f"{sent} paid, {crossed} crossed: {behind_s:.1f} s behind")
sys.exit(int(worst_s > 10))
