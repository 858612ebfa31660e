"""N52: Over two long lines, a ferry's loads shrink to one payment and stay there, so next to nothing crosses a full node.

`far` dials `middle`, which is full and dials `origin`. Both lines have a round trip of 550 ms, and no other limit. There is no fault.
Clients give `origin` 5 plain payments a second for 50 s. With --control the round trips are 400 ms.
"""

import os
import queue
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, make, need, now, say, until


class Line(Proxy):
    """Delays each way by `one_way_s`, and carries `rate` bytes a second each way."""

    one_way_s, rate, carried = 0, 1e12, 0

    def copy(self, source, sink):
        chunks = queue.Queue()
        threading.Thread(target=self.deliver, args=(chunks, source, sink), daemon=True).start()
        try:
            while data := source.recv(1 << 16):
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


origin = Node("origin", "--no-discovery", listens=True).start()
first = Line(lambda: origin.address)
middle = Node("middle", "--no-discovery", "--max-pool-size", "16MiB", first, listens=True).start()
second = Line(lambda: middle.address)
far = Node("far", "--no-discovery", second).start()
near = Node("near", "--no-discovery", origin).start()  # It sends `origin` the receipts that a full node cannot.
need(until(lambda: all(node.is_ready() for node in (origin, middle, far, near))))
for _ in range(7):
    origin.accept([make(size=50_000) for _ in range(50)])
    time.sleep(0.3)
need(until(lambda: far.status()["transactions"] >= 350, 60), "what fills the pool did not cross")
need(until(lambda: middle.submit(make()) == "busy"), "the pool in the middle did not fill")
while middle.holds(origin.accept([make(size=2000) for _ in range(200)])[-1]) or time.sleep(0.5):
    pass
lacking = lambda: origin.status()["transactions"] - far.status()["transactions"]
need(until(lambda: lacking() == 0, 60))
first.one_way_s = second.one_way_s = 0.2 if CONTROL else 0.275

payments = []
for second_ in range(50):
    payments += origin.accept([make() for _ in range(5)])
    time.sleep(1)
    if second_ % 10 == 9:
        say(f"{len(payments)} accepted, and the far node lacks {lacking()}")
until(lambda: lacking() == 0, 30, 0.5)
need(middle.get(payments[-1]) != 200, "the pool had room after all")
say(f"up to 30 s after the last, it lacks {lacking()} of {len(payments)}, and answers {far.get(payments[-1])} for the last")
sys.exit(1 if lacking() else 0)
