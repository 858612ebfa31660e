"""T273: A node with no cap, on an idle line, has a sound peer and a full one. Its clients submit 1,000 payments in 2 s of every 10. A stranger
whose own downlink carries 30 kB/s dials the full peer. Between bursts it passes for the best way out, and the node refuses most payments.

With --control the same load comes steadily.
"""

import collections
import contextlib
import socket
import sys
import time

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, Proxy, make, say

LINE = 30_000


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
origin = Node("origin", *PLAIN, near, middle, listens=True).start()
Node("far", *PLAIN, Slow(lambda: middle.address)).start()
fill([middle])
codes: collections.Counter[str] = collections.Counter()
began = time.time()
for step in range(1400):
    time.sleep(max(0, began + step / 10 - time.time()))
    if payments := [make(size=1000) for _ in range(10 if CONTROL else 50 * (step % 100 < 20))]:
        codes.update(origin.batch(payments))
    if step % 200 == 199:
        say(dict(codes), "the sound peer lacks", origin.status()["transactions"] - near.status()["transactions"])
sys.exit(int(codes["busy"] > 0.02 * codes.total()))
