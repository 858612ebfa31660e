"""T74: A full node with a backlog of its own takes every crossing for that, so nothing else crosses its row meanwhile.

Five full nodes, on lines with a round trip of 200 ms, are all that links two with room. While it was cut off, the third accepted
a chain of 30,000 under one stamp. Then each end accepts one plain payment, which must reach the other.
PLAIN=1 makes the backlog 100,000 with no parents and a stamp each. With --control it has 10 payments.
"""

import os
import queue
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, make, need, now, say, until

PLAIN, WAIT_S = "PLAIN" in os.environ, int(os.environ.get("WAIT_S", 45))
COUNT = 10 if CONTROL else 100_000 if PLAIN else 30_000


class LongLine(Proxy):
    def copy(self, source, sink):
        chunks = queue.Queue()
        threading.Thread(target=self.deliver, args=(chunks, source, sink), daemon=True).start()
        try:
            while data := source.recv(1 << 18):
                chunks.put((time.time() + 0.1, data))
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


left = Node("left", "--no-discovery", listens=True).start()
row = [Node("full", "--no-discovery", listens=True) for _ in range(5)]
right = Node("right", "--no-discovery", listens=True)
for _ in range(9):
    left.accept([make(size=50_000) for _ in range(40)])
for node in [*row, right]:
    node.start(left)
    need(until(lambda: node.status()["transactions"] == 360))
for node in [*row, right, left]:
    node.kill()
holder, stamp, tip = row[2].start(), now() - 20_000, None
if PLAIN:
    holder.accept([make(size=100, created=stamp - at // 2) for at in range(COUNT)])
else:
    holder.accept([tip := make([tip] if tip else [], size=100, created=stamp) for _ in range(COUNT)])
time.sleep(2)
holder.kill()
left.start()
line_to = lambda node: LongLine(lambda: node.address)
for before, node in zip([left, *row], row):
    node.start("--max-pool-size", "16MiB", line_to(before))
right.start(line_to(row[-1]))
need(until(lambda: all(node.submit(make()) == "busy" for node in row)))
time.sleep(10)
hers, his, began = make(), make(), time.time()
need(until(lambda: left.submit(hers) == right.submit(his) == "accepted", 20, 0.5))
has_crossed = lambda: right.holds(hers) and left.holds(his)
while not has_crossed() and time.time() - began < WAIT_S:
    until(has_crossed, 15, 0.5)
    counts = [it.status()["transactions"] for it in (left, right)]
    say(f"after {time.time() - began:.0f} s the other ends answer {right.get(hers)} and {left.get(his)}, and hold {counts}")
sys.exit(1 if time.time() - began > 40 else 0)
