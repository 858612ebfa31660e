"""A client whose stream of submissions stalls goes over to batches, and stays there."""

import contextlib
import socket

from harness import Node, Proxy, say
from once import submit

COUNT = 20_000


class Stalling(Proxy):
    """It passes the first 100 kB of each stream, and then nothing."""

    streams = 0

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            data = source.recv(1 << 16)
            is_stream, size = data.startswith(b"POST /v1/submissions"), 0
            self.streams += is_stream
            while data:
                size += len(data)
                sink.sendall(b"" if is_stream and size > 100_000 else data)
                data = source.recv(1 << 16)
        self.close([source, sink])


def only_one_stream_stalls(client: str) -> bool:
    node = Node("node").start()
    proxy = Stalling(lambda: node.api)
    ids = submit(client, [proxy.address], [f"{it:400}" for it in range(COUNT)], patience_s=60, timeout_s=100)
    say(f"it has opened {proxy.streams} streams")
    return len(ids) == COUNT == node.status()["transactions"] and proxy.streams <= 1


CHECKS = [only_one_stream_stalls]
