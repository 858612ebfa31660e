"""W173: a node denies only while it has present proof that it holds all that its peers held when it asked them.

Three listeners have dialled each other, and a fourth whose uplink is 28 kB/s. That one accepts a burst of 25 s of its line,
in payments of 400 B (20 kB with --large). There is no other fault. The three go on answering 404 for them, over 10 s after
the OK, although they are linked with the holder and have had part of the burst. With --control the uplink is not thin.
"""

import queue
import random

from harness import *

RATE, DELAY, SIZE = 28_000, 0.1, 20_000 if "--large" in sys.argv else 400


class ThinUplink:
    """All connections share the rate away from the target."""

    def __init__(self, target):
        self.target, self.free_at, self.address = target.address, 0, free_address()
        self.server = self.socket()
        self.server.bind((HOST, int(self.address.split(":")[1])))
        self.server.listen()
        threading.Thread(target=self.serve, daemon=True).start()

    def socket(self):
        it = socket.socket()
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        return it

    def serve(self):
        while True:
            near, far = self.server.accept()[0], self.socket()
            far.connect((HOST, int(self.target.split(":")[1])))
            for source, sink in ((near, far), (far, near)):
                held = queue.Queue()
                threading.Thread(target=self.read, args=(source, held, source is far and not CONTROL), daemon=True).start()
                threading.Thread(target=self.write, args=(sink, held), daemon=True).start()

    def read(self, source, held, is_thin):
        try:
            while data := source.recv(1400):
                if is_thin:
                    self.free_at = at = max(self.free_at, time.time() - 0.01) + len(data) / RATE
                    time.sleep(max(0, at - time.time()))
                held.put((time.time() + DELAY, data))
        except OSError:
            pass
        held.put((time.time() + DELAY, b""))

    def write(self, sink, held):
        try:
            while True:
                at, data = held.get()
                time.sleep(max(0, at - time.time()))
                sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


holder = Node("holder", "--no-discovery", listens=True).start()
line, nodes = ThinUplink(holder), [Node(f"node{at}", "--no-discovery", listens=True) for at in range(3)]
for node in nodes:
    node.start(line, *[it for it in nodes if it is not node])
need(until(lambda: all(it.is_ready() for it in NODES)))
time.sleep(3)
burst = holder.accept([make(size=SIZE) for _ in range(25 * RATE // SIZE)])
began, last = time.time(), {}
while (age := time.time() - began) < 28:
    for at, node in enumerate(nodes):
        if node.get(random.choice(burst)) == 404:
            status = node.status()
            link = [it["age_ms"] for it in status["links"] if it["dialled"] == line.address]
            last[at] = (age, f"it held {status['transactions']} of {len(burst)}, and its link with the holder was {link} ms old")
    time.sleep(0.05)
for at, (age, then) in sorted(last.items()):
    say(f"node {at} last denied {age:.1f} s after the OK: {then}")
sys.exit(1 if any(age > 10 for age, _ in last.values()) else 0)
