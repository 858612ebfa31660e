"""A line of limited speed, and what a node then says of the payments that have not crossed it."""

import json
import socket
import time
from collections import Counter
from collections.abc import Callable, Sequence

from harness import Node, Proxy


class Line(Proxy):
    """It carries `rate` bytes a second each way, or else all, and holds about half a second of that."""

    rate: int | None = None

    def __init__(self, choose: Callable[[], str], piece_size: int = 1000) -> None:
        super().__init__(choose)
        self.piece_size = piece_size
        self.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while data := source.recv(self.piece_size):
                sink.sendall(data)
                time.sleep(len(data) / self.rate if self.rate else 0)
        except OSError:
            pass
        self.close([source, sink])


def states_of(node: Node, ids: Sequence[str]) -> Counter[str]:
    return Counter(it["state"] for it in node.json("/v1/lookups", json.dumps({"ids": ids}).encode())["results"])
