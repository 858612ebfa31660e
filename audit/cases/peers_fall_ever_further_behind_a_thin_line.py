"""N26: a node whose first hop stays prompt keeps accepting, while its other peers fall ever further behind.

Its six peers have no other way to each other. They share its line of 200 kB/s, which has no cap, and clients offer 1.1 times what that can
deliver to all. After the first 100 s a time must come at which nothing has waited for over 20 s, though the clients never stop.
"""

import socket
import sys
import threading
import time

from harness import Node, Proxy, make, need, say, until

LINE, SIZE, PER_SECOND = 200_000, 400, 92
line = threading.Lock()


class Thin(Proxy):
    """What the dialler sends takes turns on the one line, packet by packet."""

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_uplink = source.getsockname() == self.server.getsockname()
        try:
            while data := source.recv(1500):
                if is_uplink:
                    with line:
                        time.sleep(len(data) / LINE)
                    time.sleep(0.001)
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


def through_the_line(peer: Node) -> Thin:
    proxy = Thin(lambda: peer.address)
    proxy.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    return proxy


peers = [Node("peer", "--no-discovery", listens=True).start() for _ in range(6)]
node = Node("node", "--no-discovery", *map(through_the_line, peers)).start()
need(until(node.is_ready))
began, offered = time.time(), 0
waiting: list[tuple[float, bytes]] = []
while (elapsed := time.time() - began) < 200:
    batch = [make(size=SIZE) for _ in range(int(elapsed * PER_SECOND) - offered + 1)]
    offered += len(batch)
    waiting += [(time.time(), it) for it in node.accepted(batch)[-1:]]
    while waiting and all(peer.holds(waiting[0][1]) for peer in peers):
        waiting.pop(0)
    waited = time.time() - waiting[0][0] if waiting else 0
    if int(elapsed * 10) % 100 == 0:
        say(f"{node.status()['transactions']} of {offered} are accepted, and the oldest has waited for {waited:.0f} s")
    if elapsed > 100 and waited <= 20:
        sys.exit(0)
    time.sleep(0.1)
sys.exit(1)
