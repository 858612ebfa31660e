"""T69: A backlog under one stamp is pulled in pieces far beyond the window, so on a thin line the flood waits behind it.

`thin` dials `holder` by a line of 240 kbit/s, and has missed 100,000 payments with one stamp. Meanwhile a third node accepts five
payments a second, which must reach `thin` in 10 s. With --control the backlog's stamps are spread over 25 s.
BUFFER sets the receive buffer of the line, in bytes. Without it that is the kernel's choice.
"""

import json
import os
import queue
import socket
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, id_of, make, need, now, say, until


class Line(Proxy):
    """Delays each way by `one_way_s`, and carries `rate` bytes a second each way."""

    one_way_s, rate, carried = 0, 1e12, 0

    def copy(self, source, sink):
        if "BUFFER" in os.environ:
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, int(os.environ["BUFFER"]))
        chunks = queue.Queue()
        threading.Thread(target=self.deliver, args=(chunks, source, sink), daemon=True).start()
        try:
            while data := source.recv(1 << 13):
                time.sleep(len(data) / self.rate)
                self.carried += len(data)
                chunks.put((time.time() + self.one_way_s, data))
        except OSError:
            pass
        chunks.put(None)

    def deliver(self, chunks, source, sink):
        try:
            for due, data in iter(chunks.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


holder = Node("holder", "--no-discovery", listens=True).start()
near = Node("near", "--no-discovery", holder).start()
line = Line(lambda: holder.address)
line.rate, line.one_way_s = int(os.environ.get("RATE", 30_000)), 0.02
thin = Node("thin", "--no-discovery", line).start()
need(until(thin.is_ready))
thin.stop()
stamp = now() - 60_000
holder.accept([make(created=stamp + CONTROL * (at // 4)) for at in range(100_000)])
time.sleep(5)
thin.start()
time.sleep(2)
accepted_at = {}
for _ in range(250):
    accepted_at.update(dict.fromkeys(map(id_of, near.accepted([make()])), now()))
    time.sleep(0.2)
time.sleep(10)
listed = map(json.loads, thin.ask("/v1/admissions?follow=false&partial=true")[1].splitlines())
admitted_at = {it["id"]: it["admitted_at_ms"] for it in listed}
took = sorted((admitted_at.get(it, now()) - at) / 1000 for it, at in accepted_at.items())
say(f"of {len(took)}: p50 {took[len(took) // 2]} s, p99 {took[len(took) * 99 // 100]} s, and {sum(it not in admitted_at for it in accepted_at)} have not come")
sys.exit(1 if took[len(took) * 99 // 100] > 10 else 0)
