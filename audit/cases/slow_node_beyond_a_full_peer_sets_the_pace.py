"""T272: A node has `--max-upload 300kB`, a sound peer and a full one, and takes a steady 100 kB/s. A stranger whose own downlink carries
20 kB/s dials the full peer. The node then refuses most payments, though its cap is far from used.

With --control the stranger's line is fast.
"""

import collections
import contextlib
import socket
import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, Proxy, make, say

LINE = 10_000_000 if CONTROL else 20_000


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
middle = Node("middle", *SMALL, listens=True).start()
origin = Node("origin", *PLAIN, "--max-upload", "300kB", near, middle, listens=True).start()
Node("far", *PLAIN, Slow(lambda: middle.address)).start()
fill([middle])
codes: collections.Counter[str] = collections.Counter()
began = time.time()
for step in range(1600):
    time.sleep(max(0, began + step / 10 - time.time()))
    if payments := [make(size=1000) for _ in range(10)]:
        codes.update(origin.batch(payments))
    if step % 200 == 199:
        say(dict(codes), "the sound peer lacks", origin.status()["transactions"] - near.status()["transactions"])
sys.exit(int(codes["busy"] > 0.02 * codes.total()))
