"""T76: A node that is offered more than its --max-upload may never say `busy`, so what it accepts comes ever later. There is no fault.

`capped` (200 kB/s) dials PEERS listeners, by default one, with a round trip of 60 ms. After QUIET_S seconds, by default two, it is offered OVER
times its cap, by default 1.5, in plain payments of 400 B, for 35 s. With --control it is offered 0.8 times.
"""

import json
import os
import queue
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, id_of, make, need, now, say, until

RATE = 500 * (0.8 if CONTROL else float(os.environ.get("OVER", 1.5)))
ONE_WAY_S = float(os.environ.get("ONE_WAY_S", 0.03))


class LongLine(Proxy):
    def copy(self, source, sink):
        chunks = queue.Queue()
        threading.Thread(target=self.deliver, args=(chunks, source, sink), daemon=True).start()
        try:
            while data := source.recv(1 << 18):
                chunks.put((time.time() + ONE_WAY_S, data))
        except OSError:
            pass
        chunks.put(None)

    def deliver(self, chunks, source, sink):
        try:
            for due, data in iter(chunks.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


peers = []
for _ in range(int(os.environ.get("PEERS", 1))):
    peers.append(Node("peer", "--no-discovery", *peers, listens=True).start())
lines = [LongLine(lambda peer=peer: peer.address) for peer in peers]
capped = Node("capped", "--no-discovery", "--max-upload", "200kB", *lines).start()
need(until(capped.is_ready))
time.sleep(float(os.environ.get("QUIET_S", 2)))

accepted_at, offered, began = {}, 0, time.time()
while (elapsed := time.time() - began) < 35:
    payments = [make() for _ in range(offered, int(elapsed * RATE) + 1)]
    accepted_at.update(dict.fromkeys(map(id_of, capped.accepted(payments) if payments else []), now()))
    offered += len(payments)
    time.sleep(0.04)
time.sleep(11)
listed = map(json.loads, peers[0].ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
admitted_at = {it["id"]: it["admitted_at_ms"] for it in listed}
took = sorted((admitted_at.get(it, now()) - at) / 1000 for it, at in accepted_at.items())
missing, p99 = sum(it not in admitted_at for it in accepted_at), took[len(took) * 99 // 100]
say(f"{len(took)} of {offered} accepted; p99 {p99} s; {missing} have not come 11 s after the load")
sys.exit(1 if p99 > 10 else 0)
