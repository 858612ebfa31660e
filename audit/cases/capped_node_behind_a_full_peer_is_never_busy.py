"""N103: A node with `--max-upload` whose only peer is full never says `busy`, so what it accepts falls ever further behind.

Control: the peer has room.
"""

import json
import sys
import time

from harness import CONTROL, NODES, Node, id_of, make, need, now, say, until

RATE, SECONDS, CAP = 1000, 60, "200kB"

middle = Node("middle", "--no-discovery", "--max-pool-size", "1GiB" if CONTROL else "4MiB", listens=True).start()
origin = Node("origin", "--no-discovery", "--max-upload", CAP, middle).start()
far = Node("far", "--no-discovery", middle).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
for _ in range(12):
    far.accept([make(size=4000) for _ in range(100)])
    time.sleep(0.2)
need(until(lambda: origin.status()["transactions"] == 1200), "nothing crosses the middle node")
need(CONTROL or middle.submit(make()) == "busy", "the middle node is not full")
time.sleep(3)

began, accepted_at = time.time(), {}
for step in range(10 * SECONDS):
    time.sleep(max(0, began + step / 10 - time.time()))
    accepted_at.update(dict.fromkeys(map(id_of, origin.accepted([make() for _ in range(RATE // 10)])), now()))
    if step % 100 == 99:
        lacking = 1200 + len(accepted_at) - far.status()["transactions"]
        say(f"accepted {len(accepted_at)} of {(step + 1) * RATE // 10}; the far node lacks {lacking}")
need(accepted_at, "nothing was accepted")
until(lambda: far.status()["transactions"] >= 1200 + len(accepted_at), 30, 0.5)

lines = map(json.loads, far.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
admitted_at = {it["id"]: it["admitted_at_ms"] for it in lines if "id" in it}
took = sorted((admitted_at.get(id, now()) - at) / 1000 for id, at in accepted_at.items())
missing, p99 = sum(id not in admitted_at for id in accepted_at), took[len(took) * 99 // 100]
print(f"{len(took)} of {RATE * SECONDS} accepted, {missing} still missing 30 s after the last; p99 at least {p99:.1f} s")
sys.exit(p99 > 15)
