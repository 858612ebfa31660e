"""T86: With no fault, a capped node says `busy` to much of a load that takes 40% of its cap, all copies counted, if that comes in small bursts.

`capped` (200 kB/s) dials two listeners that are not linked, over round trips of 60 ms. Every 4 s it is given one batch of 400 payments of 400 B,
which is 0.8 s of the cap for each peer. With --control the same load comes evenly.
"""

import queue

from harness import *

PEERS, BURST, EVERY_S, LINKED = (int(os.environ.get(*it)) for it in (("PEERS", 2), ("BURST", 400), ("EVERY_S", 4), ("LINKED", 0)))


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


peers = []
for _ in range(PEERS):
    peers.append(Node("peer", "--no-discovery", *peers * LINKED, listens=True).start())
capped = Node("capped", "--no-discovery", "--max-upload", "200kB", *[LongLine(lambda it=it: it.address) for it in peers]).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(2)

parts, began, refused = 40 if CONTROL else 1, time.time(), []
for burst in range(60 // EVERY_S):
    refused.append(0)
    for part in range(parts):
        time.sleep(max(0, began + (burst + part / parts) * EVERY_S - time.time()))
        refused[-1] += capped.batch([make() for _ in range(BURST // parts)]).count("busy")
say(f"{sum(refused)} of {BURST * len(refused)} were busy; by burst: {refused}")
sys.exit(1 if sum(refused) > BURST * len(refused) / 100 else 0)
