"""T75: In a heal with chains, a node that is offered half of its cap refuses its clients for 15 to 25 s, since its peer withholds receipts.

`capped` (200 kB/s) dials `peer`, over a round trip of 60 ms. 50 coins are spent on at 100 kB/s, through a cut of 25 s and for 45 s after.
With --control the payments have no parents. PEER names another program for `peer` alone.
"""

import os
import queue
import sys
import threading
import time

from harness import BINARY, CONTROL, Node, Proxy, id_of, make, need, say, until

RATE, COINS, CUT_S = 250, 50, 25


class LongLine(Proxy):
    def copy(self, source, sink):
        chunks = queue.Queue()
        threading.Thread(target=self.deliver, args=(chunks, source, sink), daemon=True).start()
        try:
            while data := source.recv(1 << 18):
                chunks.put((time.time() + 0.03, data))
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


is_cut = False
peer = Node("peer", "--no-discovery", listens=True, program=os.environ.get("PEER", BINARY)).start()
line = LongLine(lambda: None if is_cut else peer.address)
capped = Node("capped", "--no-discovery", "--max-upload", "200kB", line).start()
need(until(capped.is_ready))

tips, offered, refused_at, began = [None] * COINS, 0, [], time.time()
while (elapsed := time.time() - began) < CUT_S + 48:
    if is_cut := 3 < elapsed < 3 + CUT_S:
        line.close()
    coins = [it % COINS for it in range(offered, min(offered + COINS, int(elapsed * RATE) + 1))]
    payments = [make([tips[coin]] if tips[coin] and not CONTROL else []) for coin in coins]
    for coin, payment, code in zip(coins, payments, capped.batch(payments) if payments else []):
        if code == "accepted":
            tips[coin] = id_of(payment)
        else:
            refused_at.append(round(elapsed - 3 - CUT_S))
    offered += len(coins)
    time.sleep(0.04)
say(f"{len(refused_at)} of {offered} were refused, in these seconds after the heal: {sorted(set(refused_at))}")
sys.exit(1 if len(refused_at) > 2 * RATE else 0)
