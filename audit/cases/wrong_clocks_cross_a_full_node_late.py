"""T222: Payments from wallets whose clocks are up to 100 s out take 30 s and more to cross one full node, with no fault at all.

Control: the same load from wallets with right clocks.
"""

import json
import random
import sys
import time

from delay import Line
from harness import CONTROL, NODES, Node, id_of, make, need, now, say, until

RATE, SECONDS = 3000, 60

middle = Node("middle", "--no-discovery", "--max-pool-size", "4MiB", listens=True).start()
Line.delay_s = 0.02
origin, far = (Node(name, "--no-discovery", Line(lambda: middle.address)).start() for name in ("origin", "far"))
need(until(lambda: all(it.is_ready() for it in NODES)))
for _ in range(12):
    origin.accept([make(size=4000) for _ in range(100)])
    time.sleep(0.2)
need(until(lambda: far.status()["transactions"] == 1200), "nothing crosses the full node")
need(middle.submit(make()) == "busy", "the middle node is not full")

began, accepted_at = time.time(), {}
for step in range(10 * SECONDS):
    time.sleep(max(0, began + step / 10 - time.time()))
    errors = [0 if CONTROL else random.randint(-100_000, 100_000) for _ in range(RATE // 10)]
    taken = origin.accepted([make(created=now() + error) for error in errors])
    accepted_at.update(dict.fromkeys(map(id_of, taken), now()))
need(time.time() - began < SECONDS + 10, "the load could not be kept up")
until(lambda: far.status()["transactions"] >= 1200 + len(accepted_at), 60, 0.5)

lines = map(json.loads, far.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
admitted_at = {it["id"]: it["admitted_at_ms"] for it in lines if "id" in it}
took = sorted((admitted_at.get(id, now()) - at) / 1000 for id, at in accepted_at.items())
p99 = took[len(took) * 99 // 100]
say("processor seconds:", [it.cpu_seconds() for it in NODES])
print(f"of {len(took)} payments, {sum(it > 10 for it in took)} took over 10 s; slowest {took[-1]:.1f} s, p99 {p99:.1f} s")
sys.exit(p99 > 10)
