"""T287: A node is cut off, and lacks 100,000 payments of the last 110 minutes. Each spends two earlier ones at random, and so do
200 new ones a second. The round trip is 300 ms, and the line is slow for the first 4 s of the heal. The backlog then crawls.

Control: the new payments have no parents.
"""

import random
import socket
import sys
import threading
import time
from typing import cast

from delay import Line
from harness import CONTROL, Node, framed, id_of, make, need, now, say, until

COUNT, SPAN_MS, SLOW_RATE = 100_000, 6_600_000, 200_000

is_cut, slow_until = False, 0.0


class SlowReader:
    def __init__(self, source: socket.socket) -> None:
        self.source = source

    def recv(self, size: int) -> bytes:
        is_slow = time.time() < slow_until
        data = self.source.recv(4096 if is_slow else size)
        time.sleep(len(data) / SLOW_RATE * is_slow)
        return data

    def __getattr__(self, name: str) -> object:
        return getattr(self.source, name)


class SlowLine(Line):
    delay_s = 0.15

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        super().copy(cast(socket.socket, SlowReader(source)), sink)


apart = Node("apart", "--no-discovery", listens=True).start()
line = SlowLine(lambda: None if is_cut else apart.address)
holder = Node("holder", "--no-discovery", line, listens=True).start()
need(until(lambda: apart.is_ready() and holder.is_ready()))
is_cut = True
line.close()
ids: dict[Node, list[str]] = {holder: [], apart: []}


def payment(node: Node, created: int | None = None, has_parents: bool = True) -> bytes:
    body = make(set(random.choices(ids[node], k=2)) if ids[node] and has_parents else [], created=created, payload=400)
    ids[node].append(id_of(body))
    return body


def pay(node: Node) -> None:
    while True:
        time.sleep(0.2)
        node.accept([payment(node, None, not CONTROL) for _ in range(40)])


end = now()
for node, count in ((holder, COUNT), (apart, 300)):
    for first in range(0, count, 1000):
        batch = [payment(node, end - (count - at) * SPAN_MS // count) for at in range(first, min(first + 1000, count))]
        need(until(lambda node=node, batch=batch: node.ask("/v1/imports", framed(batch))[1].count(b"accepted") == len(batch), 20, 0.2))
time.sleep(6)
for node in ids:
    threading.Thread(target=pay, args=(node,), daemon=True).start()
is_cut, healed_at, slow_until = False, time.time(), time.time() + 4


def lacking() -> int:
    return COUNT + 300 - apart.json(f"/v1/digest?partial=true&to_ms={end}")["count"]


is_in_time = until(lambda: lacking() == 0, 30, 1)
say(f"it lacks {lacking()} after {time.time() - healed_at:.0f} s")
sys.exit(not is_in_time)
