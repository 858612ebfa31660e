"""A client whose stream of submissions stalls goes over to batches, and stays there, unless it was the node that was silent."""

import contextlib
import signal
import socket
import threading
from collections.abc import Callable

from harness import Node, Proxy, say
from once import submit

COUNT = 20_000


class Counting(Proxy):
    """It passes the first 100 kB of each stream, and the rest if `passes_on` then says so."""

    streams = 0

    def __init__(self, node: Node, passes_on: Callable[[], bool]) -> None:
        self.passes_on = passes_on
        super().__init__(lambda: node.api)

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_stream, passes, size = False, True, 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                # Node.js begins one on a connection that it has used before.
                if data.startswith(b"POST /v1/submissions"):
                    is_stream, self.streams = True, self.streams + 1
                if is_stream and size <= 100_000 < size + len(data):
                    passes = self.passes_on()
                size += len(data) * is_stream
                sink.sendall(data if passes else b"")
        self.close([source, sink])


def only_one_stream_stalls(client: str) -> bool:
    node = Node("node").start()
    proxy = Counting(node, lambda: False)
    ids = submit(client, [proxy.address], [f"{it:400}" for it in range(COUNT)], patience_s=60, timeout_s=100)
    say(f"it has opened {proxy.streams} streams")
    return len(ids) == COUNT == node.status()["transactions"] and proxy.streams <= 1


def a_pause_of_the_node_does_not_end_its_streams(client: str) -> bool:
    def pause_once() -> bool:
        if proxy.streams == 1:
            node.process.send_signal(signal.SIGSTOP)
            threading.Timer(30, node.process.send_signal, [signal.SIGCONT]).start()
        return True

    node = Node("node").start()
    proxy = Counting(node, pause_once)
    ids = submit(client, [proxy.address], [f"{it:400}" for it in range(5 * COUNT)], patience_s=90)
    say(f"it has opened {proxy.streams} streams")
    return len(ids) == 5 * COUNT and proxy.streams >= 2


CHECKS = [only_one_stream_stalls, a_pause_of_the_node_does_not_end_its_streams]
