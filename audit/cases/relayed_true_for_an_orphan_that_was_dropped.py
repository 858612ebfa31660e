"""W114: `relayed` is true for children that the peer threw away in the same step in which it decided on their receipt.

A node accepts 30 MB and then a parent while it is cut off. The link comes back at 2 MB/s, and while the peer catches up a client
sends 80 large children of that parent with `until=relayed`. Then the node is paused (so that the link stays up), and the peer is
given the parent. It must now hold each child that was called relayed. In the control it has the parent from the start.
"""

import queue
import signal
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, framed, make, need, say, until


class Line(Proxy):
    def copy(self, source, sink):
        under_way = queue.Queue(16)

        def deliver():
            try:
                while (it := under_way.get())[1]:
                    time.sleep(max(0, it[0] - time.time()))
                    sink.sendall(it[1])
            except OSError:
                pass
            self.close([source, sink])

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1 << 14):
                time.sleep(len(data) / 2e6)
                under_way.put((time.time() + 0.05, data))
        except OSError:
            pass
        under_way.put((0, b""))


is_cut = False
peer = Node("peer", "--no-discovery", listens=True).start()
line = Line(lambda: None if is_cut else peer.address)
node = Node("node", "--no-discovery", line).start()
need(until(lambda: node.is_ready() and peer.is_ready()))
is_cut = True
line.close()
for _ in range(10):
    node.accept([make(size=60_000) for _ in range(50)])
    time.sleep(0.2)
parent = make()
node.pay(parent)
time.sleep(10)
if CONTROL:
    peer.pay(parent)
is_cut = False
need(until(lambda: peer.status()["links"], 40), "the link did not come back")
relayed = []
for _ in range(8):
    children = [make([parent], size=60_000) for _ in range(10)]
    results = node.json("/v1/batches?until=relayed", framed(children)).get("results", [])
    relayed += [it for it, result in zip(children, results) if result.get("relayed")]
need(relayed, "no receipt came")
node.process.send_signal(signal.SIGSTOP)
peer.pay(parent)
time.sleep(2)
lacking = [it for it in relayed if not peer.holds(it)]
say(f"{len(relayed)} were called relayed; given their parent, the only peer lacks {len(lacking)} of those")
sys.exit(1 if lacking else 0)
