"""T111: Under steady load and with no fault, nodes give 404s.

A node that only dials has 1 Mbit/s up and three listeners, which have two whole outbound peers each. It accepts 220 payments a second,
which fit its line and arrive in about a second. Their stamps are 5 s behind. The listeners refuse 404s, even for stamps of ten minutes ago,
in spells of seconds. With --control the stamps are right, and the line is not thin.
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


A = [Node(f"a{at}", "--no-discovery", listens=True) for at in range(3)]
for node in A:
    node.start(*[it for it in A if it is not node])
up = Pipe(0 if CONTROL else 125_000)
dialler = Node("d", "--no-discovery", *[Line(it, to=up) for it in A]).start()
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in NODES)))
time.sleep(3)
began, accepted, refused, lag = time.time(), 0, [], 0
for tenth in range(700):
    accepted += len(dialler.accepted([make(created=now() - (0 if CONTROL else 5000)) for _ in range(22)]))
    if tenth >= 100 and tenth % 5 == 0:
        refused.append(any(it.get(make(created=now() - 600_000)) != 404 for it in A))
        lag = max(lag, accepted - min(it.status()["transactions"] for it in A))
    time.sleep(max(0, began + tenth / 10 - time.time()))
say(f"accepted {accepted}; at most {lag} behind; some listener refused a 404 in {sum(refused)} of {len(refused)} looks")
sys.exit(1 if sum(refused) > len(refused) / 20 else 0)
