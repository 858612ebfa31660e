"""H81: faults cost only time.

Diallers have three listeners each. One payment a second has a late stamp, and then one at each dialler.
One listener falls silent for good, as when its
machine loses power. All that it held is everywhere. A dialler that had a comparison with it half done keeps a debt that
only the dead one can settle, and refuses 404s and digests until those stamps expire. With --control no stamp is late.
"""

import queue
import random

from harness import *

# The listener that dies is the nearest, so that it is the upstream peer of all.
DELAY, FAR, DIALLERS = 0.12, 0.3, 24


class Line(Proxy):
    def __init__(self, target, delay):
        self.delay = delay
        super().__init__(lambda: target.address)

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


def pay(seconds, nodes):
    for step in range(10 * seconds):
        is_late = step % 10 == 6 and not CONTROL
        random.choice(nodes).accept([make(), make(created=now() - (random.randint(10_000, 100_000) if is_late else 0))])
        time.sleep(0.1)


doomed, *others = listeners = [Node(f"listener{at}", "--no-discovery", listens=True) for at in range(3)]
lines = [Line(it, DELAY if it is doomed else FAR) for it in listeners]
for node in listeners:
    node.start(*[line for it, line in zip(listeners, lines) if it is not node])
diallers = [Node(f"dialler{at}", "--no-discovery", *lines).start() for at in range(DIALLERS)]
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in NODES), 60))
pay(10, others)
time.sleep(2)
for node in diallers:
    node.pay(make(created=now() - (0 if CONTROL else 50_000)))
time.sleep(0.25)
doomed.process.send_signal(signal.SIGSTOP)
pay(8, others)
doomed.kill()
refusing = lambda: [it for it in others + diallers if it.ask("/v1/digest")[0] != 200]
until(lambda: not refusing(), 45, 1)
say(f"{len(refusing())} nodes refuse; transactions held:", {it.status()["transactions"] for it in others + diallers})
for node in refusing():
    say(f"{node.folder.name} gives no digest, and {node.get(make(created=now() - 60_000))} for what is absent:", " ".join(node.recorded_gaps()).split()[-6:-3])
sys.exit(1 if refusing() else 0)
