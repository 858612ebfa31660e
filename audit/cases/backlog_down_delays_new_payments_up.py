"""T293: at 1 Mbit/s, a backlog delays new payments by about half a second at most.

A dialler's line carries 1 Mbit/s up and 8 down. While it is cut, each end accepts 20 s worth of its direction. In the heal the
listener lets the dialler owe 256 kB, since it sends that much itself, and the dialler's new payments wait behind that.

Control: only the dialler has a backlog.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import cast

from delay import Line
from harness import CONTROL, Node, make, need, now, say, until

UP, DOWN, SECONDS = 125_000, 1_000_000, 20


class SlowReader:
    def __init__(self, source: socket.socket, rate: int) -> None:
        self.source, self.rate, self.free_at = source, rate, 0.0

    def recv(self, _: int) -> bytes:
        data = self.source.recv(self.rate // 100)
        self.free_at = max(self.free_at, time.time() - 0.02) + len(data) / self.rate
        time.sleep(max(0, self.free_at - time.time()))
        return data

    def __getattr__(self, name: str) -> object:
        return getattr(self.source, name)


class UnevenLine(Line):
    delay_s = 0.01

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        rate = UP if source.getsockname() == self.server.getsockname() else DOWN
        super().copy(cast(socket.socket, SlowReader(source, rate)), sink)


is_cut = False
listener = Node("listener", "--no-discovery", listens=True).start()
line = UnevenLine(lambda: None if is_cut else listener.address)
line.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
line.server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
dialler = Node("dialler", "--no-discovery", line).start()
need(until(lambda: listener.is_ready() and dialler.is_ready()))
is_cut = True
line.close()
time.sleep(1)
for node, rate in ((dialler, UP), (listener, 0 if CONTROL else DOWN)):
    count, start = rate * SECONDS // 400, now() - 60_000
    node.accept([make(created=start + at * 60_000 // count) for at in range(count)])
time.sleep(13)
is_cut = False
need(until(lambda: line.sockets[2:]))


def delay(second: int) -> float:
    time.sleep(second)
    id, paid_at = dialler.pay(make()), time.time()
    until(lambda: listener.json("/v1/imports/lacking", bytes.fromhex(id)).get("lacking") == [], 30, 0.05)
    return round(time.time() - paid_at, 1)


delays = list(ThreadPoolExecutor(SECONDS).map(delay, range(1, SECONDS + 1)))
say("new payments took", delays)
sys.exit(sum(it > 1.5 for it in delays) >= 2)
