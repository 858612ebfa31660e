"""T207: Diallers keep asking a listener to dial them back, at the address of its pinned peer. That uses up the listener's share of
handshakes there, so its own dials are turned away, and its payments stay with it.

In the control they name another address. All addresses are on the loopback device of the case's own network.
"""

import contextlib
import functools
import os
import socket
import struct
import sys
import threading
import time

import peer
from harness import CONTROL, Node, isolate, make, need, run, say, until
from quick_keys import x25519

isolate()
peer.x25519 = x25519
for subnet in ("192.0.2.1/24", "198.51.100.1/24", "203.0.113.1/24"):
    run(f"ip address add {subnet} dev lo")


class Asker(peer.Peer):
    """Links, asks to be dialled back, and hangs up."""

    def __init__(self, source: str) -> None:
        self.socket, self.lock = socket.create_connection(("192.0.2.1", 7400), 5, (source, 0)), threading.Lock()
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file, self.nonce, self.sent = self.socket.makefile("rb"), 0, 0
        with self.socket, self.file:
            self.shake_hands()
            terms = (
                bytes([4, 4])
                + peer.number(peer.FEATURES | 2)
                + b"\7kestrel"
                + peer.number(7_200_000)
                + peer.number(120_000)
            )
            address = bytes([254, 198, 51, 100, 1]) + struct.pack("<H", 7402 if CONTROL else 7400)
            self.send(peer.message(0, terms + bytes([1, 20]) + os.urandom(32)) + peer.message(22, address))
            self.frame()


def keep_asking(source: str) -> None:
    while True:
        with contextlib.suppress(OSError, struct.error):
            Asker(source)
        time.sleep(0.25)


pinned = Node("pinned", "--listen", "198.51.100.1:7400", "--outbound", "0").start()
node = Node("node", "--listen", "192.0.2.1:7400", "--dial-from", "192.0.2.1", "--peer", "198.51.100.1:7400").start()
need(until(node.is_ready))
for number in range(1, 41):
    threading.Thread(target=keep_asking, args=[f"203.0.113.{number}"], daemon=True).start()
    time.sleep(0.007)
waits: list[float] = []
while len(waits) < 12 and max(waits, default=0) <= 30:
    time.sleep(3)
    for link in node.status()["links"]:
        if link["dialled"]:
            need(node.ask(f"/v1/admin/links/{link['id']}", method="DELETE")[0] == 204)
    (payment,), began = node.accept([make()]), time.time()
    until(functools.partial(pinned.holds, payment), 90, 0.2)
    waits.append(round(time.time() - began, 1))
say("seconds that a payment took after the link had broken (90 is never):", waits)
sys.exit(1 if max(waits) > 30 else 0)
