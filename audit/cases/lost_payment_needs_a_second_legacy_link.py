"""N64: Since N32's fix, what damage takes from a bridge's node never crosses again, nor do its new children, if the legacy node has no slot for a second link from the bridge.

The legacy node, here behind a proxy, gives the bridge one link at a time, as a node does whose inbound slots are taken, or that allows one link for each peer.
With --control it gives any number. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
node, address = Node("node", program=BRIDGE_NODE).start(), free_address()


class OneSlot(Proxy):
    def close(self, sockets=None):
        super().close(sockets)
        self.sockets = [it for it in self.sockets if it not in sockets]


slot = OneSlot(lambda: address if CONTROL or not slot.sockets else None)
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: node.is_ready() and is_listening(address)))
spawn(BRIDGE, "run", "--api", node.api, "--legacy", slot.address, stderr=open(ROOT / "bridge.log", "a"))
wallet = socket.create_connection(address.split(":"))


def pay(*parents, size=50):
    """Pays on the legacy network, and gives the payment and its envelope."""
    payment = struct.pack(">QB", time_ms := now(), len(parents)) + b"".join(hashlib.sha256(it).digest() for it, _ in parents) + os.urandom(size)
    wallet.sendall(framed([payment]))
    return payment, make([it for _, it in parents], created=time_ms, payload=payment)


lost = pay()
filler = [pay(size=60_000) for _ in range(400)]  # So that the record is read from the disk.
need(until(lambda: node.holds(filler[-1][1])))
time.sleep(3)
node.damage(lost[1]), node.get(lost[1])
need(until(lambda: node.status()["damage_found"]))
time.sleep(5)
child, stranger = pay(lost), pay()
need(until(lambda: node.holds(stranger[1])), "the bridge does not work")
has_crossed = until(lambda: node.holds(lost[1]) and node.holds(child[1]), 40, 0.5)
say(f"the node holds what it lost: {node.holds(lost[1])}, and its child: {node.holds(child[1])}")
say("the end of the bridge's log:", *(ROOT / "bridge.log").read_text().splitlines()[-2:])
sys.exit(not has_crossed)
