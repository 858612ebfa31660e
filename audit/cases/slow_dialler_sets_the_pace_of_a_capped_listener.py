"""T272: A listener has `--max-upload 500kB` and a sound outbound peer. Its clients submit 100 kB/s, in a burst every 5 s. One stranger dials it
whose own downlink carries 40 kB/s. The listener then refuses most payments, though under a third of its cap is used.

With --control the dialler's line is fast.
"""

import collections
import contextlib
import socket
import sys
import time

from crossing import PLAIN
from harness import CONTROL, Node, Proxy, make, need, say, until

LINE = 10_000_000 if CONTROL else 40_000


class Slow(Proxy):
    """A dialler's own thin downlink."""

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_down = source.getsockname() != self.server.getsockname()
        if is_down:
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        with contextlib.suppress(OSError):
            while data := source.recv(4000):
                time.sleep(is_down * len(data) / LINE)
                sink.sendall(data)
        self.close([source, sink])


near = Node("near", *PLAIN, listens=True).start()
origin = Node("origin", *PLAIN, "--max-upload", "500kB", near, listens=True).start()
need(until(origin.is_ready))
Node("dialler", *PLAIN, Slow(lambda: origin.address)).start()
codes: collections.Counter[str] = collections.Counter()
began = time.time()
for step in range(1200):
    time.sleep(max(0, began + step / 10 - time.time()))
    if payments := [make(size=1000) for _ in range(50 * (step % 50 < 10))]:
        codes.update(origin.batch(payments))
    if step % 200 == 199:
        say(dict(codes), "the sound peer lacks", origin.status()["transactions"] - near.status()["transactions"])
sys.exit(int(codes["busy"] > 0.02 * codes.total()))
