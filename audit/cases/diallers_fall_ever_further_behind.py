"""N26: N26: a listener has an uplink of 100 kB/s and one outbound peer, and its clients usually submit 40 kB/s. Then three nodes dial it that have no
other way. It goes on accepting more than the line can bring to them, so they fall ever further behind. With --control the line is ten times as fast.
"""
import contextlib
import socket
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, id_of, make, need, say, until

USUAL_S, WATCH_S, PER_SECOND, LINE = 65, 100, 40, 1_000_000 if CONTROL else 100_000
line = threading.Lock()


class Thin(Proxy):
    """What the listener sends takes turns on the one line, packet by packet."""

    def __init__(self, target: Node, is_dialled: bool) -> None:
        self.is_dialled = is_dialled
        super().__init__(lambda: target.address)

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_uplink = (source.getsockname() == self.server.getsockname()) != self.is_dialled
        if is_uplink:
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        with contextlib.suppress(OSError):
            while data := source.recv(1500):
                if is_uplink:
                    with line:
                        time.sleep(len(data) / LINE)
                    time.sleep(0.001)
                sink.sendall(data)
        self.close([source, sink])


peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("listener", "--no-discovery", Thin(peer, False), listens=True)
need(until(node.start().is_ready))
began, offered, told_at, waited = time.time(), 0, 0.0, 0.0
waiting: list[tuple[float, bytes]] = []
diallers: list[Node] = []
while (elapsed := time.time() - began) < USUAL_S + WATCH_S:
    if elapsed > USUAL_S and not diallers:
        diallers = [Node("dialler", "--no-discovery", Thin(node, True)).start() for _ in range(3)]
        offered = int((time.time() - began) * PER_SECOND)
        before = offered, node.status()["transactions"]
    batch = [make(size=1000) for _ in range(int(elapsed * PER_SECOND) - offered)]
    offered += len(batch)
    waiting += [(time.time(), it) for it in (node.accepted(batch) if batch else [])[-1:] if diallers]
    while waiting and not any(it.lacks(id_of(waiting[0][1])) for it in diallers):
        waiting.pop(0)
    waited = time.time() - waiting[0][0] if waiting else 0
    if diallers and elapsed > told_at + 20:
        told_at = elapsed
        say(f"{node.status()['transactions'] - before[1]} of {offered - before[0]} accepted since they came; the oldest has waited {waited:.0f} s")
    time.sleep(0.1)
print(f"the oldest payment that a dialler lacks was accepted {waited:.0f} s ago")
sys.exit(int(waited > 30))
