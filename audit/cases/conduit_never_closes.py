"""T96: A fault costs only time. Afterwards a node that only dials uploads next to nothing again (docs/runbook.md).

Four listeners have all dialled each other, over 160 ms of round trip. A dialler has a quicker way to each. The listeners are
cut off from each other for 8 s. From then on the dialler is a conduit for good, and uploads a multiple of the whole traffic,
though nobody depends on it. With --control there is no cut.
"""

import queue
import random

from harness import *

RATE, is_cut = 300, False


class Line(Proxy):
    def __init__(self, target, delay):
        self.delay = delay
        super().__init__(lambda: None if is_cut else target.address)

    def copy(self, source, sink):
        held = queue.Queue()
        threading.Thread(target=self.write, args=(sink, held), daemon=True).start()
        try:
            while data := source.recv(1 << 16):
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


def pay():
    while True:
        random.choice(listeners).batch([make() for _ in range(RATE // 20)])
        time.sleep(0.045)


def upload():
    """What the dialler sends in 5 s, as a multiple of the traffic."""
    look = lambda it: (sum(link["sent_bytes"] for link in it["links"]), it["transactions"])
    before = look(dialler.status())
    time.sleep(5)
    after = look(dialler.status())
    return round((after[0] - before[0]) / (after[1] - before[1]) / 400, 2)


listeners = [Node(f"listener{at}", "--no-discovery", listens=True) for at in range(4)]
lines = [Line(it, 0.08) for it in listeners]
for node in listeners:
    node.start(*[line for it, line in zip(listeners, lines) if it is not node])
dialler = Node("dialler", "--no-discovery", *listeners).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
threading.Thread(target=pay, daemon=True).start()
say("before the cut:", [upload() for _ in range(2)])
if not CONTROL:
    is_cut = True
    [it.close() for it in lines]
    time.sleep(8)
    is_cut = False
need(until(lambda: all(it.status()["peers"]["outbound"] == 3 for it in listeners), 40))
uploads = [upload() for _ in range(9)]
say("since all links are back:", uploads)
sys.exit(1 if uploads[-1] > 0.2 else 0)
