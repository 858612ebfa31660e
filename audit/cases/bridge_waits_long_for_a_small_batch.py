"""T15: A bridge whose node freezes with one payment in hand waits for it as long as for the largest batch, 90 s.

Its load balancer has moved on. It fails if the payment has not crossed to the other node within 60 s.
"""

import pathlib
import socket
import struct
import subprocess
import sys

from harness import BINARY, Node, Proxy, admin_token_file, free_address, is_listening, need, now, say, spawn, until

BRIDGE = pathlib.Path(BINARY).with_name("bridge")


class Balancer(Proxy):
    """The first node falls silent when it is sent a batch, and new connections then go to the second."""

    has_moved = False

    def copy(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                if data.startswith(b"POST /v1/batches") and not self.has_moved:
                    self.has_moved = True
                    return
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


token, legacy = admin_token_file(), free_address()
first, second = (Node(name, "--admin-token-file", token).start() for name in ("first", "second"))
balancer = Balancer(lambda: (second if balancer.has_moved else first).api)
spawn(BRIDGE, "stand-in", "--listen", legacy, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(legacy)), "the legacy node did not start")
spawn(BRIDGE, "run", "--api", balancer.address, "--api-token-file", token, "--legacy", legacy)
wallet, payment = socket.create_connection(legacy.split(":")), struct.pack(">QB", now(), 0) + b"payment"
wallet.sendall(struct.pack(">I", len(payment)) + payment)
need(until(lambda: balancer.has_moved), "the bridge sent no batch")
has_crossed = until(lambda: second.status()["transactions"] == 1, 60)
say("the payment has crossed to the second node:", has_crossed)
sys.exit(not has_crossed)
