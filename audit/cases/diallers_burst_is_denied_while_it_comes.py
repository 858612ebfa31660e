"""W180: a node denies nothing that a peer is delivering. For an inbound peer, docs/promises.md asks for 100 a second.

A node that only dials has 1 Mbit/s up, and accepts 8,000 payments at once. Its listener has two whole outbound peers.
It is getting 300 a second, and yet answers 404 for the rest, long after 10 s. That is W173 with the holder as the
dialler. With --three it dials all three. With --control its line is not thin.
"""

import queue
import random

from harness import *

RATE, COUNT = (250_000, 14_000) if "--faster" in sys.argv else (125_000, 8000)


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


up, sound = Pipe(0 if CONTROL else RATE), [Node(f"sound{at}", "--no-discovery", listens=True) for at in range(3)]
for node in sound:
    node.start(*[it for it in sound if it is not node])
dialled = sound if "--three" in sys.argv else sound[:1]
holder = Node("holder", "--no-discovery", *[Line(it, to=up) for it in dialled]).start()
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in NODES)))
time.sleep(3)
burst = holder.accept([make() for _ in range(COUNT)])
began, held, wrong = time.time(), 0, 0
while held < COUNT and time.time() - began < 70:
    time.sleep(2)
    sample, before, held = random.sample(burst, 40), held, sound[0].status()["transactions"]
    denied = [[node.get(it) for it in sample].count(404) for node in dialled]
    say(f"after {time.time() - began:.0f} s the first has gained {(held - before) // 2} a second; of 40 they deny {denied}")
    wrong += time.time() - began > 10 and any(denied)
say(f"they denied in {wrong} looks after the first 10 s")
sys.exit(1 if wrong else 0)
