"""W124: a node behind a full peer denies that peer's whole backlog as soon as expiry gives the peer room.

No fault. A leaf dials only a hub, and the hub only a holder, over a line of 300 kB/s. The hub's 16 MiB pool fills. The holder accepts
another 12 MB, and the leaf rightly says `not_ready` for those. Then the hub's oldest payments expire. It still says that it is catching
up, but the leaf must go on refusing to deny. In the control the case ends before anything expires.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, make, need, now, say, until


class Line(Proxy):
    bytes_per_s = None

    def copy(self, source, sink):
        try:
            while data := source.recv(1 << 13):
                sink.sendall(data)
                if self.bytes_per_s:
                    time.sleep(len(data) / self.bytes_per_s)
        except OSError:
            pass
        self.close([source, sink])


FLAGS = ["--ttl", "60s" if CONTROL else "30s", "--max-clock-error", "5s", "--no-discovery"]
holder = Node("holder", *FLAGS, listens=True).start()
line = Line(lambda: holder.address)
hub = Node("hub", *FLAGS, "--max-pool-size", "16MiB", line, listens=True).start()
leaf = Node("leaf", *FLAGS, hub).start()
need(until(lambda: all(it.is_ready() for it in (holder, hub, leaf))))

began, filling = time.time(), []
for _ in range(9):
    filling += holder.accept([make(size=20_000) for _ in range(95)])
need(until(lambda: all(leaf.holds(it) for it in filling[-100:]) and not hub.status()["caught_up"], 12, 0.2), "the hub is not full")
line.bytes_per_s = 300e3
time.sleep(max(0, began + 14 - time.time()))
backlog = []
for _ in range(12):
    backlog += holder.accept([make(size=20_000) for _ in range(50)])
    time.sleep(0.1)
accepted_at = time.time()
time.sleep(11)

denials = []
while time.time() < began + 44:
    is_behind = not hub.status()["caught_up"]
    if leaf.get(backlog[-1]) == 404 and is_behind and not hub.status()["caught_up"]:
        denials.append((time.time() - accepted_at, leaf.ask("/v1/digest")[0]))
    time.sleep(0.02)
need(holder.holds(backlog[-1]), "it has expired")
when = f", from {denials[0][0]:.1f} to {denials[-1][0]:.1f} s after its OK, with {sum(it == 200 for _, it in denials)} whole digests" if denials else ""
say(f"the leaf denied a payment {len(denials)} times while its only peer was behind{when}")
sys.exit(1 if denials else 0)
