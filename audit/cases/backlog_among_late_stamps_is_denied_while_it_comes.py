"""W40: a node denies nothing of a backlog that an outbound peer has begun to deliver.

A whole node has two whole outbound peers, and links with a third, whose uplink is 20 kB/s. That has 70% of the shared payments,
and 100 of its own among them. Ten payments a second with late stamps are accepted elsewhere. The node goes on answering 404
for the rest of the backlog long after the first of it has come. With --control those ten have right stamps.
"""

import queue
import random

from harness import *

RATE, DELAY, is_cut = 20_000, 0.05, True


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
            if is_cut:
                near.close()
                continue
            far.connect((HOST, int(self.target.split(":")[1])))
            for source, sink in ((near, far), (far, near)):
                held = queue.Queue()
                threading.Thread(target=self.read, args=(source, held, source is far), daemon=True).start()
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


def pay():
    while True:
        first.batch([make(created=None if CONTROL else earlier())])
        time.sleep(0.1)


earlier = lambda: now() - random.randint(5000, 90_000)
holder, first = [Node(name, "--no-discovery", listens=True).start() for name in ("holder", "first")]
second = Node("second", "--no-discovery", first, listens=True).start()
node = Node("node", "--no-discovery", first, second, ThinUplink(holder)).start()
shared = first.accept([make(created=earlier()) for _ in range(3000)])
holder.accept(random.sample(shared, 2100))
backlog = holder.accept([make(size=4000, created=earlier()) for _ in range(100)])
need(until(lambda: node.get(make()) == 404 and node.status()["transactions"] == 3000, 45))
threading.Thread(target=pay, daemon=True).start()
time.sleep(2)
is_cut = False
need(until(lambda: node.status()["peers"]["outbound"] == 3))
began, first_came, last_denial = time.time(), None, (0, 0)
while backlog and (age := time.time() - began) < 30:
    answers = [node.get(it) for it in backlog]
    backlog = [it for it, answer in zip(backlog, answers) if answer != 200]
    first_came = first_came or (age if len(backlog) < 100 else None)
    last_denial = (age, 100 - len(backlog)) if 404 in answers else last_denial
    time.sleep(0.3)
need(first_came, "none came")
say(f"the first came {first_came:.1f} s after the link; the last 404 was after {last_denial[0]:.1f} s, when {last_denial[1]} of 100 had come")
sys.exit(1 if last_denial[0] > max(first_came + 5, 10) else 0)
