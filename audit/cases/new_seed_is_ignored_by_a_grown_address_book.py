"""N100: A node knows 8,192 addresses, none of which answers. A new seed by SIGHUP is logged as reloaded, and is never dialled.

The addresses come from listeners that have introduced themselves. In the control there are 8,000.
"""

import os
import signal
import socket
import struct
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import peer
from harness import CONTROL, ROOT, Node, isolate, make, need, say, until
from quick_keys import x25519

isolate()
COUNT = 8000 if CONTROL else 8192
peer.x25519 = x25519


class Introduction(peer.Peer):
    """Greets as a listener at an address where nobody answers, and hangs up."""

    def __init__(self, node: Node, port: int) -> None:
        self.socket, self.lock = socket.create_connection(node.address.split(":")), threading.Lock()
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file, self.nonce, self.sent = self.socket.makefile("rb"), 0, 0
        self.shake_hands()
        terms = (
            bytes([4, 4]) + peer.number(peer.FEATURES) + b"\7kestrel" + peer.number(7_200_000) + peer.number(120_000)
        )
        address = bytes([254, 127, 0, 0, 2]) + struct.pack("<H", port)
        self.send(peer.message(0, terms + bytes([1 | 4 | 8, 20]) + os.urandom(32) + address))
        with self.socket, self.file:
            self.frame()


settings = ROOT / "node.toml"
settings.write_text("")
node = Node("node", "--config", settings, listens=True).start()
seed = Node("seed", listens=True).start()
payment = node.pay(make())
with ThreadPoolExecutor(16) as threads:
    list(threads.map(lambda port: Introduction(node, port), range(1024, 1024 + COUNT)))
need(node.status()["known_addresses"] == COUNT, node.status())
settings.write_text(f"seed = '{seed.address}'")
node.process.send_signal(signal.SIGHUP)
need(until(lambda: "reloaded" in node.log.read_text()))
has_spread = until(lambda: seed.holds(payment), 40, 0.2)
say(f"spread: {has_spread}; known: {node.status()['known_addresses']}; peers: {node.status()['peers']}")
sys.exit(0 if has_spread else 1)
