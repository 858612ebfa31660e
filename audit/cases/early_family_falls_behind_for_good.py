"""N58: After one payment has come before a parent that it could not name (N58), its descendants reach the legacy network only as fast as the bridge can fetch them again, one request each.

Tidewire's payments, $RATE (400) a second, each name one of the latest, as in a DAG, so that all descend from it. The line to the bridge's node has a round trip of $RTT_MS (5) ms.
The parent comes 3 s after its child, as repair may bring it. No fault. The case fails if, 40 s on, payments take over 10 s to cross.
With --control the parent comes first. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import queue, random

from harness import *

threading.excepthook = lambda _: None  # Links break as the case ends.

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
RATE, RTT_MS = int(os.environ.get("RATE", 400)), float(os.environ.get("RTT_MS", 5))


class Line(Proxy):
    def copy(self, source, sink):
        under_way = queue.SimpleQueue()

        def deliver():
            for at, data in iter(under_way.get, None):
                time.sleep(max(0, at - time.time()))
                sink.sendall(data)
            self.close([source, sink])

        threading.Thread(target=deliver, daemon=True).start()
        while data := source.recv(1 << 16):
            under_way.put((time.time() + RTT_MS / 2000, data))
        under_way.put(None)


node, address, legacy, paid = Node("node", program=BRIDGE_NODE).start(), free_address(), set(), []
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: node.is_ready() and is_listening(address)))
spawn(BRIDGE, "run", "--api", Line(lambda: node.api).address if RTT_MS else node.api, "--legacy", address, stderr=open(ROOT / "bridge.log", "a"))


def listen():
    reader = socket.create_connection(address.split(":")).makefile("rb")
    while size := reader.read(4):
        legacy.add(reader.read(int.from_bytes(size, "big")))


def wrap(parents=()):
    """A payment and its envelope, by the rule of docs/migration.md."""
    payment = struct.pack(">QB", time_ms := now(), len(parents)) + b"".join(hashlib.sha256(it).digest() for it, _ in parents) + os.urandom(50)
    return payment, make([it for _, it in parents[-64:]], created=time_ms, payload=payment)


threading.Thread(target=listen, daemon=True).start()
time.sleep(1)
parents = [time.sleep(0.002) or wrap() for _ in range(65)]
paid.append(wrap(parents))
node.accept([it for _, it in parents[0 if CONTROL else 1 :] + paid])
began = time.time()
for tick in range(1, 431):
    for _ in range(RATE // 10):
        paid.append(wrap([random.choice(paid[-20:])]))
    node.accept([it for _, it in paid[-(RATE // 10) :]] + [parents[0][1]] * (tick == 30))
    time.sleep(max(0, began + tick / 10 - time.time()))
    if tick % 100 == 30:
        waiting = [it for it, _ in paid if it not in legacy]
        lag = (now() - int.from_bytes(waiting[0][:8], "big")) / 1000 if waiting else 0
        say(f"{len(waiting)} of {len(paid)} have not crossed, the oldest for {lag} s")
say("the bridge's log:", (ROOT / "bridge.log").read_text())
sys.exit(lag > 10)
