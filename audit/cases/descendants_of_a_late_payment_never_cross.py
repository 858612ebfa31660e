"""N59: One wallet's node is cut off for over half a `ttl`. No later payment of that wallet's chain ever crosses to the legacy network, and the bridge logs nothing.

The node accepts a payment while it is cut off, for 0.6 of a `ttl` (72 minutes by default; here the `ttl` is 60 s, or $TTL). After the heal the wallet makes three punctual
payments, each a child of the last. The bridge is up throughout, and all clocks are right. With --control the cut lasts 0.2 of a `ttl`.
With --restart the bridge is then restarted too. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
TTL = int(os.environ.get("TTL", 60))
is_cut, address, legacy, flags = False, free_address(), set(), ["--ttl", f"{TTL}s", "--no-discovery"]
core = Node("core", *flags, listens=True, program=BRIDGE_NODE).start()
line = Proxy(lambda: None if is_cut else core.address)
near, shop = (Node(name, seed, *flags, program=BRIDGE_NODE).start() for name, seed in (("near", core), ("shop", line)))
need(until(lambda: all(it.is_ready() for it in NODES)))
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
start_bridge = lambda: spawn(BRIDGE, "run", "--api", near.api, "--legacy", address, stderr=open(ROOT / "bridge.log", "a"))
bridge = start_bridge()


def listen():
    reader = socket.create_connection(address.split(":")).makefile("rb")
    while size := reader.read(4):
        legacy.add(reader.read(int.from_bytes(size, "big")))


def pay(*parents):
    """A payment and its envelope, by the rule of docs/migration.md."""
    payment = struct.pack(">QB", time_ms := now(), len(parents)) + b"".join(hashlib.sha256(it).digest() for it, _ in parents) + os.urandom(50)
    shop.pay(envelope := make([it for _, it in parents], created=time_ms, payload=payment))
    return payment, envelope


threading.Thread(target=listen, daemon=True).start()
is_cut = True
line.close()
chain = [pay()]
time.sleep(TTL * (0.2 if CONTROL else 0.6))
is_cut = False
need(until(lambda: near.holds(chain[0][1]), 60), "the cut did not heal")
for _ in range(3):
    chain.append(pay(chain[-1]))
stranger = pay()
need(until(lambda: stranger[0] in legacy and near.holds(chain[-1][1])), "the bridge does not work")
if "--restart" in sys.argv:
    bridge.kill(), start_bridge()
has_crossed = until(lambda: all(it in legacy for it, _ in chain[1:]), 35)
say("on the legacy network: the late payment, and its punctual descendants:", [it in legacy for it, _ in chain])
say("the bridge's log:", (ROOT / "bridge.log").read_text())
sys.exit(not has_crossed)
