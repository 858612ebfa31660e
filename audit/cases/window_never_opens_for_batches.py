"""T87: After a short overload, a node stays `busy` for good to clients that send a batch every two seconds, though its line is idle.

`capped` (200 kB/s) dials three linked listeners, over round trips of 60 ms. For 8 s it is offered twice its cap. Then it gets one batch of
200 payments of 400 B every 2 s, which is 20% of the cap, for 60 s. The last 40 s are judged. With --control there is no overload.
"""

import queue

from harness import *

PEERS, BURST, EVERY_S = int(os.environ.get("PEERS", 3)), int(os.environ.get("BURST", 200)), float(os.environ.get("EVERY_S", 2))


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
    peers.append(Node("peer", "--no-discovery", *peers, listens=True).start())
capped = Node("capped", "--no-discovery", "--max-upload", "200kB", *[LongLine(lambda it=it: it.address) for it in peers]).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(2)

began = time.time()
for turn in range(0 if CONTROL else 80):
    time.sleep(max(0, began + turn / 10 - time.time()))
    capped.batch([make() for _ in range(100)])
began, refused = time.time(), []
for burst in range(int(60 / EVERY_S)):
    time.sleep(max(0, began + burst * EVERY_S - time.time()))
    waiting = capped.status()["unbroadcast"]
    refused.append(capped.batch([make() for _ in range(BURST)]).count("busy"))
judged = refused[len(refused) // 3 :]
say(f"{sum(judged)} of the last {BURST * len(judged)} were busy, with {waiting} unbroadcast before the last batch; by batch: {refused}")
sys.exit(1 if sum(judged) > BURST * len(judged) / 100 else 0)
