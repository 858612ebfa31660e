"""T93: a partition heals within 30 s if the line can carry the backlog in that time, and at 1 Mbit/s in under one and
a half times what the line needs.

T93 again, with payments of 1,000 B in place of 400. Two nodes share a line of 1 Mbit/s each way. While it is cut, each accepts 21 s worth of it.
The heal takes 35 s or more. With --control only one of them has a backlog.
"""

import queue

from harness import *

RATE, DELAY, COUNT, SIZE = 125_000, 0.01, 2640, 1000


class ThinLine:
    """Each direction has its own rate, and a queue of about 0.2 s."""

    def __init__(self, target):
        self.target, self.is_cut, self.sockets, self.address = target.address, False, [], free_address()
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
            if self.is_cut or far.connect_ex((HOST, int(self.target.split(":")[1]))):
                near.close()
                continue
            self.sockets += [near, far]
            for source, sink in ((near, far), (far, near)):
                held = queue.Queue()
                threading.Thread(target=self.read, args=(source, held), daemon=True).start()
                threading.Thread(target=self.write, args=(sink, held), daemon=True).start()

    def read(self, source, held):
        free_at = 0
        try:
            while data := source.recv(2048):
                free_at = max(free_at, time.time() - 0.01) + len(data) / RATE
                time.sleep(max(0, free_at - time.time()))
                held.put((time.time() + DELAY, data))
        except OSError:
            pass

    def write(self, sink, held):
        try:
            while True:
                at, data = held.get()
                time.sleep(max(0, at - time.time()))
                sink.sendall(data)
        except OSError:
            pass

    def cut(self):
        self.is_cut = True
        Proxy.close(self)


listener = Node("listener", "--no-discovery", listens=True).start()
line = ThinLine(listener)
dialler = Node("dialler", "--no-discovery", line).start()
need(until(lambda: listener.is_ready() and dialler.is_ready()))
line.cut()
time.sleep(1)
holders = [dialler] if CONTROL else [dialler, listener]
for node in holders:
    start = now() - 60_000
    node.accept([make(size=SIZE, created=start + at * 60_000 // COUNT) for at in range(COUNT)])
time.sleep(13)

line.is_cut, began, total = False, time.time(), COUNT * len(holders)
lacking = lambda: [total - node.status()["transactions"] for node in (listener, dialler)]
while not until(lambda: lacking() == [0, 0], 5, 0.2) and time.time() - began < 120:
    say("the listener and the dialler lack", lacking())
took, needed = time.time() - began, COUNT * SIZE / RATE
say(f"the heal took {took:.0f} s, where the line needs {needed:.0f}")
sys.exit(0 if took <= max(30, 1.5 * needed) else 1)
