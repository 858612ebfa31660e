"""W293: a node that only dials, on a line of 1 Mbit/s, accepts one batch of 1,000 payments. A client looks them up at its listener, which is told by the dialler
that it holds each (so the state is `unknown`). The dialler is killed. A moment later the listener calls hundreds of those very
IDs absent. They all arrive once the dialler is started again. With --control the client asks only about the last 400.
"""

import collections
import contextlib
import json
import socket
import sys
import time

from harness import CONTROL, NODES, Node, Proxy, id_of, make, need, say, until

COUNT, LINE = 400 if CONTROL else 1000, 125_000


class Thin(Proxy):
    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1500):
                time.sleep(len(data) / LINE)
                sink.sendall(data)
        self.close([source, sink])


listeners = [Node("listener", "--no-discovery", listens=True) for _ in range(3)]
for it in listeners:
    it.start(*[other for other in listeners if other is not it])
asked = listeners[0]
line = Thin(lambda: asked.address)
line.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
dialler = Node("dialler", "--no-discovery", line).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
for _ in range(50):
    dialler.pay(make())
    time.sleep(0.1)


def look_up() -> list[dict[str, str]]:
    return asked.json("/v1/lookups", json.dumps({"ids": ids}).encode())["results"]


ids = [id_of(it) for it in dialler.accepted([make(size=2000) for _ in range(1000)])][-COUNT:]
need(len(ids) == COUNT, f"only {len(ids)} were accepted")
first = look_up()
dialler.kill()
line.close()
proven = {it["id"] for it in first if it["state"] == "unknown"}
say("while the dialler runs, the states are", dict(collections.Counter(it["state"] for it in first)))
need(len(proven) > 0.6 * COUNT, "the dialler has not said that it holds them, or they have come")
denied: set[str] = set()
for pause in (2, 8, 30):
    time.sleep(pause)
    results = look_up()
    denied |= {it["id"] for it in results if it["state"] == "absent"} & proven
    say("after its death:", dict(collections.Counter(it["state"] for it in results)), *[f"; a GET gives {asked.get(it)}" for it in list(denied)[:1]])
dialler.start()
say("all arrive after its restart:", until(lambda: {it["state"] for it in look_up()} == {"held"}, 60, 2))
print(f"called absent after a peer had proven that it holds them: {len(denied)} of {len(proven)}")
sys.exit(int(bool(denied)))
