"""T206: Three strangers introduce themselves, once, under four names each, whose server does not answer. The listener's pin, whose
name is in /etc/hosts, then waits a minute or more for its look-up.

In the control the name server refuses at once. Everything is on the loopback device of the case's own network.
"""

import functools
import os
import socket
import sys
import threading
import time

import peer
from harness import CONTROL, HOST, ROOT, Node, isolate, make, need, run, say, until

isolate()
run("ip address add 203.0.0.1/14 dev lo")
for file, text in {"hosts": f"{HOST} relay.internal\n", "resolv.conf": "nameserver 127.0.0.53\n"}.items():
    (ROOT / file).write_text(text)
    run(f"mount --bind {ROOT / file} /etc/{file}")
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if not CONTROL:
    server.bind(("127.0.0.53", 53))


class Introduction(peer.Peer):
    """Greets as a listener with this name, and hangs up."""

    def __init__(self, node: Node, source: str, name: bytes) -> None:
        self.socket = socket.create_connection((HOST, int(node.address.split(":")[1])), 5, (source, 0))
        self.file, self.lock, self.nonce, self.sent = self.socket.makefile("rb"), threading.Lock(), 0, 0
        with self.socket, self.file:
            self.shake_hands()
            terms = (
                bytes([4, 4])
                + peer.number(peer.FEATURES)
                + b"\7kestrel"
                + peer.number(7_200_000)
                + peer.number(120_000)
            )
            self.send(
                peer.message(0, terms + bytes([1 | 4 | 8, 20]) + os.urandom(32) + bytes([len(name)]) + name + b"\1\1")
            )
            self.frame()


pinned = Node("pinned", "--outbound", "0", listens=True).start()
node = Node("node", "--peer", f"relay.internal:{pinned.address.split(':')[1]}", listens=True).start()
need(until(node.is_ready))
for number in range(12):
    Introduction(node, f"203.{number // 4}.0.1", f"stranger-{number}.example".encode())
waits: list[float] = []
while len(waits) < 3 and max(waits, default=0) <= 30:
    pinned.kill()
    time.sleep(2)
    pinned.start()
    payment, began = node.pay(make()), time.time()
    until(functools.partial(pinned.holds, payment), 90, 0.2)
    waits.append(round(time.time() - began, 1))
say("seconds that a payment took once the pinned peer had restarted (90 is never):", waits)
sys.exit(1 if max(waits) > 30 else 0)
