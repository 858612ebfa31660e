"""N104: Two nodes with room are joined by a row of seven full listeners, each of which has three full diallers. No payment crosses in a minute.

With --control the listeners have no diallers.
"""

import sys
import time

from harness import CONTROL, NODES, Node, framed, make, need, say, until

ROW, DIALLERS, WATCHED_S = 7, 0 if CONTROL else 3, 60
SMALL = ("--no-discovery", "--max-pool-size", "16MiB")


def fill(node: Node, filler: list[bytes]) -> None:
    for at in range(0, len(filler), 50):
        node.ask("/v1/imports", framed(filler[at : at + 50]))


origin = Node("origin", "--no-discovery", listens=True).start()
row = [origin]
for _ in range(ROW):
    row.append(Node("full", *SMALL, row[-1], listens=True).start())
    for _ in range(DIALLERS):
        Node("dialler", *SMALL, row[-1]).start()
far = Node("far", "--no-discovery", row[-1], listens=True).start()
need(until(lambda: all(it.is_ready() for it in NODES), 60), "they are not ready")

filler = [make(size=50_000) for _ in range(350)]
for node in NODES:
    fill(node, filler)
need(until(lambda: all("largest size" in str(it.status()["busy"]) for it in NODES[1:-1])), "the small pools did not fill")
need(origin.status()["transactions"] == far.status()["transactions"] == len(filler), "the ends differ")
time.sleep(15)

accepted_at: dict[bytes, float] = {}
delays: dict[bytes, float] = {}
began = time.time()
while time.time() - began < WATCHED_S + 10 and len(delays) < 10:
    if len(accepted_at) < 10:
        origin.pay(payment := make())
        accepted_at[payment] = time.time()
    time.sleep(1)
    delays |= {it: time.time() - at for it, at in accepted_at.items() if it not in delays and far.holds(it)}
need(all(it.status()["peers"]["outbound"] == 1 for it in NODES[1:]), "a link has gone")
say(f"delays in seconds: {[round(it) for it in delays.values()]}; /readyz of the far node: {far.ask('/readyz')[0]}")
late = sum(delays.get(it, WATCHED_S) > 30 for it in accepted_at)
print(f"of 10 payments, {late} took over 30 s, and {10 - len(delays)} had not come after {WATCHED_S} s")
sys.exit(int(late > 0))
