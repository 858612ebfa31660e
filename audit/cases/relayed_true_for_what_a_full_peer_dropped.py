"""W107: `relayed` is true for payments that the peer threw away because it was full in the middle of a push.

The only peer has a 16 MiB pool, which is nearly full of payments that are about to expire. The node's line to it carries 1 MB/s. A batch of 60
large payments is pushed with `until=relayed`. The peer fills after the first few, drops the next, gets room by expiry, keeps the last,
and sends the receipt for all. The node is killed on its answer. In the control the peer has room.
"""

import socket
import sys
import time

from harness import CONTROL, Node, Proxy, framed, make, need, now, say, until


class Line(Proxy):
    bytes_per_s = None

    def copy(self, source, sink):
        try:
            while data := source.recv(1 << 14):
                sink.sendall(data)
                if self.bytes_per_s:
                    time.sleep(len(data) / self.bytes_per_s)
        except OSError:
            pass
        self.close([source, sink])


TIMES = ["--ttl", "10s", "--max-clock-error", "2s", "--no-discovery"]
node = Node("node", *TIMES, listens=True).start()
line = Line(lambda: node.address)
peer = Node("peer", *TIMES, "--max-pool-size", "64MiB" if CONTROL else "16MiB", line).start()
need(until(lambda: node.is_ready() and peer.is_ready()))
time.sleep(1)

stamp = now() + 1000
for _ in range(5):
    node.accept([make(size=60_000, created=stamp) for _ in range(51)])
need(until(lambda: peer.status()["transactions"] == 255, 8), "the peer was not filled")
line.bytes_per_s = 1e6
time.sleep((stamp + 12_000 - 1500 - now()) / 1000)

payments = [make(size=60_000) for _ in range(60)]
results = node.json("/v1/batches?until=relayed", framed(payments))["results"]
node.kill()
relayed = [it for it, result in zip(payments, results) if result.get("relayed")]
need(relayed or not CONTROL, "no receipt came in time")
lacking = [it for it in relayed if not peer.holds(it)]
say(f"{len(relayed)} of 60 were called relayed, and the only peer lacks {len(lacking)} of those")
sys.exit(1 if lacking else 0)
