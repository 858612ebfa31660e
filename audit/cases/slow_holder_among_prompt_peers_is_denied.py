"""W261: one listener of ten holds a backlog behind a thin line. Its peers denied that, since their other peers were prompt.

Its stamps are about 100 s ahead. It is asked for from 5 s after the links are up, and for 10 s after the holder has died.
"""

import collections
import contextlib
import json
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Node, Proxy, id_of, make, need, now, say, until

BYTES_PER_SECOND_AND_LINK = 4000


class ThinLine(Proxy):
    """What comes back to whoever has dialled is slow."""

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            is_slow = sink.getsockname() == self.server.getsockname()
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192 if is_slow else 1 << 20)
            while data := source.recv(400 if is_slow else 1 << 16):
                sink.sendall(data)
                time.sleep(is_slow * len(data) / BYTES_PER_SECOND_AND_LINK)
        self.close([source, sink])


holder = Node("holder", "--no-discovery", listens=True).start()
backlog = holder.accept([make(created=now() + 85_000 + 5 * (at // 2)) for at in range(6000)])
at_stamp = collections.Counter(id_of(it)[:16] for it in backlog)
is_healed = False
line = ThinLine(lambda: holder.address if is_healed else None)
others = [Node("other", "--no-discovery", line, listens=True) for _ in range(9)]
for node in others:
    node.start(*(it for it in others if it is not node))
need(until(lambda: all(node.is_ready() for node in others)))
is_healed = True
need(until(lambda: holder.status()["peers"]["inbound"] == len(others), 60))
time.sleep(5)


def ask(node: Node, payment: bytes) -> list[str]:
    stamp = id_of(payment)[:16]
    status, digest = node.ask(f"/v1/digest?from_ms={int(stamp, 16)}&to_ms={int(stamp, 16) + 1}")
    is_short = status == 200 and json.loads(digest)["count"] < at_stamp[stamp]
    return ["short digest"] * is_short + [str(node.get(payment))]


with ThreadPoolExecutor(100) as pool:
    asked = []
    for tenth in range(400):
        if tenth == 300:
            holder.kill()
        pool.submit(random.choice(others).batch, [make() for _ in range(20)])
        asked.append(pool.submit(ask, random.choice(others), random.choice(backlog)))
        time.sleep(0.1)
answers = collections.Counter(answer for it in asked for answer in it.result())
say(dict(answers))
need(answers["200"] < 300, "the backlog came too soon")
raise SystemExit(1 if answers["404"] or answers["short digest"] else 0)
