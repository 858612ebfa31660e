"""H81: faults cost only time. Another form of silent_death_leaves_a_debt_for_a_lifetime.

A listener has dialled nobody. About one payment a second has a late stamp. Sixteen of its diallers fall silent for good, one at
a time, long after it has all that they held. It keeps a debt, and it and the other diallers refuse digests until those stamps
expire. With --control no stamp is late.
"""

import queue
import random

from harness import *

DELAY = 0.12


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
        is_late = step % 8 == 6 and not CONTROL
        random.choice(nodes).accept([make(), make(created=now() - (random.randint(10_000, 100_000) if is_late else 0))])
        time.sleep(0.1)


hub = Node("hub", "--no-discovery", listens=True).start()
line = Line(hub, DELAY)
diallers = [Node(f"dialler{at}", "--no-discovery", line).start() for at in range(18)]
stay, doomed = diallers[:2], diallers[2:]
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in NODES), 60))
for node in doomed:
    node.pay(make(created=now() - (0 if CONTROL else 50_000)))
time.sleep(3)
def die():
    for node in doomed:
        time.sleep(random.uniform(0.6, 1.4))
        node.process.send_signal(signal.SIGSTOP)
threading.Thread(target=die, daemon=True).start()
pay(24, stay)
for node in doomed:
    node.kill()
others, diallers = [hub], stay
refusing = lambda: [it for it in others + diallers if it.ask("/v1/digest")[0] != 200]
until(lambda: not refusing(), 45, 1)
say(f"{len(refusing())} nodes refuse; transactions held:", {it.status()["transactions"] for it in others + diallers})
for node in refusing():
    say(f"{node.folder.name} gives no digest, and {node.get(make(created=now() - 60_000))} for what is absent:", " ".join(node.recorded_gaps()).split()[-6:-3])
sys.exit(1 if refusing() else 0)
