"""T98: at 1 Mbit/s a backlog crosses in under one and a half times what the line needs.

A listener with 1 Mbit/s up accepts 8,000 payments at once, which is 26 s of its line. Three listeners have dialled it and each
other, so one copy would do. It sends two or three. With --control only one of them has dialled it.
"""

import queue

from harness import *

RATE, COUNT = 125_000, 8000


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


up, holder = Pipe(RATE), Node("holder", "--no-discovery", listens=True).start()
sound = [Node(f"sound{at}", "--no-discovery", listens=True) for at in range(3)]
for node in sound:
    lines = [] if CONTROL and node is not sound[0] else [Line(holder, back=up, delay=0.1)]
    node.start(*[it for it in sound if it is not node], *lines)
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in NODES)))
time.sleep(3)
holder.accept([make() for _ in range(COUNT)])
began, needed = time.time(), COUNT * 400 / RATE
until(lambda: all(it.status()["transactions"] == COUNT for it in sound), 100, 0.3)
say(f"it took {time.time() - began:.0f} s, where the line needs {needed:.0f}; {up.bytes / COUNT / 400:.1f} copies were sent")
sys.exit(1 if time.time() - began > 1.5 * needed else 0)
