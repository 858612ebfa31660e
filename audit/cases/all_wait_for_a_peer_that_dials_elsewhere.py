"""H32: No node gives a digest or a 404 for a lifetime, since one waits for a former inbound peer, which now dials another.

All three nodes are down. The first listener starts, and a dialler that is behind describes its pool over a slow path, and is killed.
It comes back to the second listener. All are then linked and hold the same. The case fails unless all give a digest in 50 s.
With --control, the dialler comes back to the first.
"""

import sys
import threading
import time

from harness import CONTROL, Node, Proxy, make, need, say, until


class SlowProxy(Proxy):
    def copy(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                time.sleep(0.3)
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


def load():
    while True:
        first.batch([make() for _ in range(10)])
        time.sleep(0.1)


first, second = Node("first", "--no-discovery", listens=True), Node("second", "--no-discovery", listens=True)
first.flags.append(second)
second.flags.append(first)
dialler = Node("dialler", "--no-discovery")
nodes = first.start(), second.start(), dialler.start(second)
need(until(lambda: all(node.is_ready() for node in nodes)))
threading.Thread(target=load, daemon=True).start()
time.sleep(5)
dialler.kill()
time.sleep(5)
second.kill()
first.kill()
first.start()
path = SlowProxy(lambda: first.address)
dialler.start(path)
# Its answer need leave nothing on record. Its subscription comes a round trip later.
need(until(lambda: first.recorded_gaps() or first.status()["peers"]["downstream"], 15), "the dialler described nothing")
dialler.kill()
time.sleep(1)
second.start()
dialler.start(path if CONTROL else second)
is_settled = until(lambda: all(node.ask("/v1/digest")[0] == 200 for node in nodes), 50, 0.5)
say("digests:", [node.ask("/v1/digest")[0] for node in nodes], "debts:", first.recorded_gaps())
sys.exit(not is_settled)
