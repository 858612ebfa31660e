"""T294: a partition heals within 30 s if the line can carry the backlog.

A listener has 18 outbound peers, 60 diallers and 400 payments a second. Another dialler returns with 22 s worth of its line,
while the round trips to the outbound peers grow by 20 ms a second. The listener takes that for a crowd, and pulls nothing
from the dialler until its turn comes. No processor is short.

Control: the round trips stay as they are.
"""

import socket
import sys
import threading
import time
from typing import cast

from delay import Line
from harness import CONTROL, NODES, Node, make, need, now, say, until

RATE, COUNT = 125_000, 6875


class SlowReader:
    def __init__(self, source: socket.socket) -> None:
        self.source, self.free_at = source, 0.0

    def recv(self, _: int) -> bytes:
        data = self.source.recv(2048)
        self.free_at = max(self.free_at, time.time() - 0.02) + len(data) / RATE
        time.sleep(max(0, self.free_at - time.time()))
        return data

    def __getattr__(self, name: str) -> object:
        return getattr(self.source, name)


class ThinUplink(Line):
    delay_s = 0.01

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        reader = SlowReader(source) if source.getsockname() == self.server.getsockname() else source
        super().copy(cast(socket.socket, reader), sink)


hub = Node("hub", "--no-discovery", listens=True).start()
peers = [Node("peer", "--no-discovery", hub, listens=True).start() for _ in range(18)]
lines = [Line(lambda peer=peer: peer.address) for peer in peers]
listener = Node("listener", "--no-discovery", *lines, listens=True).start()
for _ in range(60):
    Node("dialler", "--no-discovery", listener).start()
is_cut = False
uplink = ThinUplink(lambda: None if is_cut else listener.address)
holder = Node("holder", "--no-discovery", uplink).start()
need(until(lambda: all(node.is_ready() for node in NODES)))
is_cut = True
uplink.close()
time.sleep(1)
end = now()
holder.accept([make(created=end - 1 - 12 * at) for at in range(COUNT)])


def pay() -> None:
    while True:
        hub.batch([make(size=60) for _ in range(40)])
        time.sleep(0.095)


def lacking() -> int:
    for line in lines:
        line.delay_s = 0 if CONTROL else 0.04 + 0.01 * min(25, time.time() - began_at)
    return COUNT - listener.json(f"/v1/digest?partial=true&to_ms={end}")["count"]


threading.Thread(target=pay, daemon=True).start()
time.sleep(10)
began_at = time.time()
until(lambda: lacking() == 0, 1, 0.2)
is_cut = False
need(until(lambda: lacking() and uplink.sockets[2:]))
linked_at = time.time()
while not until(lambda: lacking() == 0, 4, 0.2) and time.time() - linked_at < 50:
    say("it lacks", lacking(), "and is", "ready" if listener.is_ready() else "unready")
took = time.time() - linked_at
say(f"the heal took {took:.0f} s from the new link, where the line needs {COUNT * 400 / RATE:.0f}")
sys.exit(took > 30)
