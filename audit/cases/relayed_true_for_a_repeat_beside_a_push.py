"""W113: `relayed` is true for a repeat that was only announced, because a new payment in the same flush was pushed with its receipt.

No fault but a cut. A node accepts 30 MB while it has no peer. The peer comes back over a line of 2 MB/s with 50 ms each way, and begins to
catch up. A client asks again with `until=relayed`, as docs/api.md says, while another client pays 100 small payments a second.
The node is killed on the first answer for which the peer does not have the payment. In the control the other client is silent.
"""

import queue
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
old = []
for _ in range(10):
    old += node.accept([make(size=60_000) for _ in range(50)])
    time.sleep(0.2)
time.sleep(10)
is_cut = False
need(until(lambda: peer.status()["transactions"] > 0, 40), "the link did not come back")


def pay():
    while True:
        node.submit(make())
        time.sleep(0.01)


if not CONTROL:
    threading.Thread(target=pay, daemon=True).start()
time.sleep(1)
for at in range(250, 370, 10):
    payments = [it for it in old[at : at + 10] if not peer.holds(it)]
    if not payments:
        continue
    began = time.time()
    results = node.json("/v1/batches?until=relayed", framed(payments))["results"]
    relayed = [it for it, result in zip(payments, results) if result.get("relayed")]
    lacking = [it for it in relayed if not peer.holds(it)]
    if lacking:
        node.kill()
    say(f"after {time.time() - began:.2f} s, {len(relayed)} of {len(payments)} repeats were called relayed")
    if lacking:
        time.sleep(3)
        lacking = [it for it in relayed if not peer.holds(it)]
        say(f"the node was killed, and 3 s later its only peer lacks {len(lacking)} of those")
        need(lacking, "they were on the line")
        sys.exit(1)
say("the peer held all that were called relayed")
