"""T112: Under steady load and with no fault, nodes give 404s.

Two pairs of listeners are joined by a node that only dials, over round trips of 100 ms. Clients give 2,000 payments a second, half of them
stamped between 50 s behind and 20 s ahead. From 40 s on the nodes should give 404s. With --control all stamps are right.
"""

import queue
import random

from harness import *

class Pipe:
    """A rate that connections share."""
    def __init__(self, rate=0):
        self.rate, self.free_at, self.bytes = rate, 0, 0

class Line:
    def __init__(self, target, to=None, back=None, delay=0.02):
        self.target, self.address, self.server = target.address, free_address(), self.socket()
        self.to, self.back, self.delay, self.is_cut, self.sockets = to or Pipe(), back or Pipe(), delay, False, []
        self.server.bind((HOST, int(self.address.split(":")[1])))
        self.server.listen()
        threading.Thread(target=self.serve, daemon=True).start()
    def socket(self):
        it = socket.socket()
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        it.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        return it
    def cut(self):
        self.is_cut = True
        Proxy.close(self)
    def serve(self):
        while True:
            near, far = self.server.accept()[0], self.socket()
            if self.is_cut or far.connect_ex((HOST, int(self.target.split(":")[1]))):
                near.close()
                continue
            self.sockets += [near, far]
            for source, sink, pipe in ((near, far, self.to), (far, near, self.back)):
                held = queue.Queue()
                threading.Thread(target=self.read, args=(source, held, pipe), daemon=True).start()
                threading.Thread(target=self.write, args=(sink, held), daemon=True).start()
    def read(self, source, held, pipe):
        try:
            while data := source.recv(1400 if pipe.rate else 1 << 16):
                pipe.bytes += len(data)
                if pipe.rate:
                    pipe.free_at = at = max(pipe.free_at, time.time() - 0.01) + len(data) / pipe.rate
                    time.sleep(max(0, at - time.time()))
                held.put((time.time() + self.delay, data))
        except OSError:
            pass
        held.put((time.time() + self.delay, b""))
    def write(self, sink, held):
        try:
            while True:
                at, data = held.get()
                time.sleep(max(0, at - time.time()))
                sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


RATE, SHARE = int(os.environ.get("RATE", 2000)), 0 if CONTROL else float(os.environ.get("SHARE", 0.5))
A = [Node(name, "--no-discovery", listens=True) for name in ("a0", "a1", "b0", "b1")]
for at, node in enumerate(A):
    node.start(A[at ^ 1])
dialler = Node("d", "--no-discovery", Line(A[0], delay=0.05), Line(A[2], delay=0.05)).start()
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in NODES)))
time.sleep(3)
stamp = lambda: now() + (random.randint(-50_000, 20_000) if random.random() < SHARE else 0)
began, accepted, refused = time.time(), 0, []
for tenth in range(1000):
    accepted += len(random.choice([A[1], A[3], dialler]).accepted([make(created=stamp()) for _ in range(RATE // 10)]))
    if tenth % 10 == 0:
        refused.append(sum(it.get(make(created=now() - 600_000)) != 404 for it in NODES))
    time.sleep(max(0, began + tenth / 10 - time.time()))
say(f"accepted {accepted}; nodes that refused a 404, by the second:", "".join(map(str, refused)))
sys.exit(1 if sum(map(bool, refused[40:])) > 10 else 0)
