"""W601: A node denies payments of a departed peer, whose hash of their stamps it had seen differ.

A site of five nodes holds 3,000 payments that the node has too, and three that it lacks. The node has others with those stamps, so
no count shows them. It dials the site's listener, reads one answer, and the whole site dies. The case fails if the node then
gives a 404 for one of the three, or a whole digest without them, within 40 s.
With --control, the site stays.
"""

import socket
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, make, need, now, say, until

# The greeting takes fewer bytes than this, and the first answer with its samples takes more.
ANSWERED_FROM = 700


class Path(Proxy):
    """It takes 100 ms each way. Once the first answer is on its way, no further question gets through."""

    has_answered = threading.Event()

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        is_from_site, passed = source.getsockname() != self.server.getsockname(), 0
        try:
            while data := source.recv(1 << 16):
                passed += len(data)
                if is_from_site and passed > ANSWERED_FROM:
                    self.has_answered.set()
                time.sleep(0.1)
                if is_from_site or CONTROL or not self.has_answered.is_set():
                    sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


is_open = False
holder, other = Node("holder", "--no-discovery", listens=True), Node("other", "--no-discovery", listens=True)
site = [holder, *(Node("site", "--no-discovery", holder) for _ in range(4))]
path = Path(lambda: holder.address if is_open else None)
node = Node("node", "--no-discovery", other, path)
everyone = [it.start() for it in (*site, other, node)]
need(until(lambda: all(it.is_ready() for it in everyone)))

began = now() - 20_000
shared = [make(size=100, created=began + at) for at in range(3000)]
lost = [make(size=100, created=began + 500) for _ in range(3)]
site[1].accept(shared[:500] + lost + shared[500:])
other.accept(shared + [make(size=100, created=began + 500) for _ in range(6)])
need(until(lambda: all(it.status()["transactions"] == 3003 for it in site) and node.status()["transactions"] == 3006))
# By then the site has compared, so none of it holds anything alone.
time.sleep(15)

is_open = True
need(path.has_answered.wait(60), "the node did not dial the site")
time.sleep(0.6)
if not CONTROL:
    for it in site:
        it.process.kill()
    need(node.status()["transactions"] == 3006, "the payments came in time")
else:
    need(until(lambda: node.status()["transactions"] == 3009), "the payments did not come")

for second in range(5 if CONTROL else 40):
    time.sleep(1)
    answers, digest = [node.get(it) for it in lost], node.ask("/v1/digest")[0]
    if 404 in answers or digest == 200 and answers != [200] * 3:
        say(f"after {second + 1} s it answers {answers} for the three, and {digest} for a digest; gaps: {len(node.recorded_gaps())}")
        sys.exit(1)
say(f"it answers {answers} for the three, and {digest} for a digest; gaps: {len(node.recorded_gaps())}")
