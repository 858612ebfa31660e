"""W325: 0.2 s from its node, `watch --from now` gives a payment from just before its start. The control waits a second."""

import contextlib
import socket
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, Proxy, make, say


class Distant(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.2)
                sink.sendall(data)
        self.close([source, sink])


node = Node("node").start()
address = Distant(lambda: node.api).address
node.pay(make())
time.sleep(CONTROL)
seen = subprocess.check_output([BINARY, "watch", "--api", address, "--from", "now", "--no-follow"])
say(f"it gave {len(seen.split())} payments from before its start")
sys.exit(1 if seen else 0)
