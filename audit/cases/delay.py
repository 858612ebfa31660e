"""A long line between two nodes."""

import contextlib
import queue
import socket
import threading
import time

from harness import Proxy


class Line(Proxy):
    """Delays each direction by `delay_s`, which may change."""

    delay_s = 0.0

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def deliver() -> None:
            with contextlib.suppress(OSError):
                while (chunk := chunks.get())[1]:
                    time.sleep(max(0.0, chunk[0] - time.monotonic()))
                    sink.sendall(chunk[1])
            self.close([source, sink])

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_s, data))
        chunks.put((0.0, b""))
