"""T221: Four nodes that are linked to each other each pull their own copy through a full node, from an origin with `--max-upload`.

So a load of half the cap falls ever further behind, with no `busy`. Control: the middle node has room.
"""

import json
import sys
import time

from delay import Line
from harness import CONTROL, NODES, Node, id_of, make, need, now, say, until

RATE, SECONDS, CAP = 400, 75, "300kB"


def line(node: Node) -> Line:
    return Line(lambda: node.address)


Line.delay_s = 0.02
middle = Node("middle", "--no-discovery", "--max-pool-size", "1GiB" if CONTROL else "4MiB", listens=True).start()
origin = Node("origin", "--no-discovery", "--max-upload", CAP, line(middle)).start()
far = Node("far", "--no-discovery", line(middle), listens=True).start()
others = [Node("other", "--no-discovery", line(middle), line(far)).start() for _ in range(3)]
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
    if step % 150 == 149:
        arrived = far.status()["transactions"] - 1200
        sent = int(origin.ask("/metrics")[1].split(b"\ntidewire_peer_sent_bytes_total ")[1].split()[0])
        say(f"accepted {len(accepted_at)}, arrived {arrived}, in {sent / 400 / max(1, arrived):.1f} copies each")
need(accepted_at, "nothing was accepted")
until(lambda: far.status()["transactions"] >= 1200 + len(accepted_at), 45, 0.5)

lines = map(json.loads, far.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
admitted_at = {it["id"]: it["admitted_at_ms"] for it in lines if "id" in it}
took = sorted((admitted_at.get(id, now()) - at) / 1000 for id, at in accepted_at.items())
p99 = took[len(took) * 99 // 100]
print(f"{len(took)} of {RATE * SECONDS} accepted, at 160 kB/s under a cap of {CAP}; p99 at least {p99:.1f} s")
sys.exit(p99 > 15)
