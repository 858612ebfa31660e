"""T224: Two pairs of nodes are parted, and on each side a wallet makes a chain under one stamp. The heal fetches it many times over.

Control: each payment has the stamp of its own time.
"""

import sys
import time

from delay import Line
from harness import CONTROL, NODES, Node, make, need, now, say, until

RATE, CUT_S, AFTER_S = 1500, 60, 20

is_cut = False
crossing: list[Line] = []
Line.delay_s = 0.05


def line(near: int, far: int) -> Line:
    crosses = near // 2 != far // 2
    it = Line(lambda: None if crosses and is_cut else NODES[far].address)
    crossing.extend([it] * crosses)
    return it


for at in range(4):
    Node("node", "--no-discovery", *(line(at, other) for other in range(at)), listens=at < 3).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(3)

is_cut = True
for it in crossing:
    it.close()
began, stamp, total = time.time(), now(), 0
tips: dict[Node, list[bytes]] = {NODES[0]: [], NODES[3]: []}
for step in range(10 * (CUT_S + AFTER_S)):
    time.sleep(max(0, began + step / 10 - time.time()))
    is_cut = step < 10 * CUT_S
    for node, tip in tips.items():
        chain: list[bytes] = []
        for _ in range(RATE // 10):
            chain.append(make(chain[-1:] or tip, created=None if CONTROL else stamp))
        taken = node.accepted(chain)
        tips[node], total = taken[-1:] or tip, total + len(taken)
need(until(lambda: all(it.status()["transactions"] >= total for it in NODES), 60, 0.5), "the heal did not end")
say(f"all agree {time.time() - began - CUT_S:.0f} s after the heal, under load for the first {AFTER_S}")

duplicates = [int(it.ask("/metrics")[1].split(b'kind="duplicates"} ')[1].split()[0]) / 1e6 for it in NODES]
backlog = RATE * CUT_S * 400 / 1e6
times = sum(duplicates) / len(NODES) / backlog
print(f"each node lacked {backlog:.0f} MB, and got {[round(it) for it in duplicates]} MB of duplicates: {times:.1f} times as much")
sys.exit(times > 1)
