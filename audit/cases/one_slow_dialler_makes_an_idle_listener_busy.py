"""T273: A listener with no cap, on an idle line, has a sound outbound peer. Its clients submit 1,000 payments in 2 s of every 10. One stranger
dials it whose own downlink carries 30 kB/s. Sooner or later that passes for the best way out, and the listener refuses nine payments in ten.

With --control the dialler's line is fast.
"""

import collections
import contextlib
import socket
import sys
import time

from crossing import PLAIN
from harness import CONTROL, Node, Proxy, make, need, say, until

LINE = 10_000_000 if CONTROL else 30_000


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
origin = Node("origin", *PLAIN, near, listens=True).start()
need(until(origin.is_ready))
Node("dialler", *PLAIN, Slow(lambda: origin.address)).start()
codes: collections.Counter[str] = collections.Counter()
began = time.time()
for step in range(2200):
    time.sleep(max(0, began + step / 10 - time.time()))
    if payments := [make(size=1000) for _ in range(50 * (step % 100 < 20))]:
        codes.update(origin.batch(payments))
    if step % 200 == 199:
        say(dict(codes), "the sound peer lacks", origin.status()["transactions"] - near.status()["transactions"])
sys.exit(int(codes["busy"] > 0.02 * codes.total()))
