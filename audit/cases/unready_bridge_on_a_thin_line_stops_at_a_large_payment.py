"""N73: While its node is not ready, a bridge reads for one second at a time. A payment that takes its line longer never crosses, nor any behind it.

The line from the node has 400 kbit/s, and one payment 60 kB. The node is unready, since it has no peer. With --control it is ready.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *


class ThinLine(Proxy):
    def copy(self, source, sink):
        try:
            while data := source.recv(2500):
                time.sleep(len(data) / 50_000)
                sink.sendall(data)
        except OSError:
            pass
        self.close([source, sink])


BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
peer = Node("peer", listens=True, program=BRIDGE_NODE).start()
node = Node("node", peer, program=BRIDGE_NODE).start()
need(until(node.is_ready))
line, legacy, crossed = ThinLine(lambda: node.api), free_address(), set()
spawn(BRIDGE, "stand-in", "--listen", legacy)
need(until(lambda: is_listening(legacy)))
token = node.folder / "admin-token"
spawn(BRIDGE, "run", "--api", line.address, "--api-token-file", token, "--legacy", legacy, stderr=open(ROOT / "bridge.log", "w"))


def read_legacy():
    link = socket.create_connection(legacy.split(":")).makefile("rb")
    while length := link.read(4):
        crossed.add(link.read(int.from_bytes(length, "big")))


def pay(size):
    time_ms = now()
    payment = struct.pack(">QB", time_ms, 0) + os.urandom(size)
    node.pay(make(created=time_ms, payload=payment))
    return payment


threading.Thread(target=read_legacy, daemon=True).start()
if not CONTROL:
    peer.stop()
    need(until(lambda: not node.is_ready()))
first = pay(100)
need(until(lambda: first in crossed, 10), "a small payment did not cross")
paid = {pay(size) for size in [60_000] + [100] * 20}
until(lambda: paid <= crossed, 45)
say(f"{len(paid & crossed)} of {len(paid)} have crossed. The bridge said: {(ROOT / 'bridge.log').read_text()!r}")
sys.exit(not paid <= crossed)
