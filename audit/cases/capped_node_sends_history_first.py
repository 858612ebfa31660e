"""T67: After a cut, a capped node sends history ahead of what it has just accepted, which then waits for over 10 s.

`capped` has --max-upload 200kB, and dials three listeners, which are linked. During a cut it accepts 10 MB of children of 50 kB. After the
heal its clients offer 300 children a second, which is 60% of the cap, and one burst of 2,500. With --control none has a parent.
"""

import json
import os
import sys
import time

from harness import CONTROL, Node, Proxy, id_of, make, need, now, say, until

PEERS, RATE, BURST, SIZE = (int(os.environ.get(*it)) for it in (("PEERS", 3), ("RATE", 300), ("BURST", 2500), ("SIZE", 50_000)))
is_cut, peers = False, []
for _ in range(PEERS):
    peers.append(Node("peer", "--no-discovery", *peers, listens=True).start())
lines = [Proxy(lambda peer=peer: None if is_cut else peer.address) for peer in peers]
capped = Node("capped", "--no-discovery", "--max-upload", "200kB", *lines).start()
need(until(lambda: all(it.is_ready() for it in [capped, *peers])))
root = capped.accept([make(created=now() - 100_000)])
parents = [] if CONTROL else root
time.sleep(1)
is_cut = True
for line in lines:
    line.close()
time.sleep(7)
first, count = now() - 90_000, 10_000_000 // SIZE
for part in range(10):
    capped.accept([make(parents, SIZE, first + at * 80_000 // count) for at in range(part * count // 10, (part + 1) * count // 10)])
time.sleep(12)
is_cut = False
need(until(lambda: capped.status()["peers"]["outbound"] == PEERS))
time.sleep(3)

began, accepted_at, offered = time.time(), {}, 0
for turn in range(400):
    time.sleep(max(0, began + turn / 10 - time.time()))
    count = RATE // 10 + (BURST // 5 if 10 <= turn < 15 else 0)
    offered += count
    accepted_at.update(dict.fromkeys(map(id_of, capped.accepted([make(parents) for _ in range(count)])), now()))
    if turn % 50 == 49:
        say(f"{len(accepted_at)} of {offered} accepted")
until(lambda: peers[0].status()["transactions"] >= capped.status()["transactions"], 12, 0.5)
listed = map(json.loads, peers[0].ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
admitted_at = {it["id"]: it["admitted_at_ms"] for it in listed}
took = sorted((admitted_at.get(it, now()) - at) / 1000 for it, at in accepted_at.items())
say(f"p50 {took[len(took) // 2]} s, p99 {took[len(took) * 99 // 100]} s, the slowest {took[-1]} s; {sum(it > 10 for it in took)} took over 10 s")
sys.exit(1 if took[len(took) * 99 // 100] > 10 else 0)
