"""N58: A Tidewire payment with 65 parents never crosses to the legacy network, nor does any descendant, if the bridge's node admits it before the parent that its envelope cannot name.

The wallet keeps to docs/migration.md: it submits the child only once all its parents have been accepted. The first was accepted by a
node that was cut off for some seconds, and the others by another. With --control there are 64 parents, and the child is sent again until it is accepted.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
is_cut, address, legacy = False, free_address(), set()
core = Node("core", listens=True, program=BRIDGE_NODE).start()
line = Proxy(lambda: None if is_cut else core.address)
near, far = Node("near", core, program=BRIDGE_NODE).start(), Node("far", line, "--no-discovery", program=BRIDGE_NODE).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
spawn(BRIDGE, "run", "--api", near.api, "--legacy", address, stderr=open(ROOT / "bridge.log", "a"))


def listen():
    reader = socket.create_connection(address.split(":")).makefile("rb")
    while size := reader.read(4):
        legacy.add(reader.read(int.from_bytes(size, "big")))


def wrap(parents=()):
    """A payment and its envelope, which names the latest 64 parents."""
    time.sleep(0.002)
    payment = struct.pack(">QB", time_ms := now(), len(parents)) + b"".join(hashlib.sha256(it).digest() for it, _ in parents) + os.urandom(50)
    return payment, make([it for _, it in parents[-64:]], created=time_ms, payload=payment)


threading.Thread(target=listen, daemon=True).start()
is_cut = True
line.close()
parents = [wrap() for _ in range(64 if CONTROL else 65)]
far.pay(parents[0][1])
core.accept([it for _, it in parents[1:]])
child = wrap(parents)
say("the child:", core.submit(child[1]))
time.sleep(2)
is_cut = False
need(until(lambda: near.holds(parents[0][1]), 60), "the cut did not heal")
core.accept([child[1]])
grandchild, stranger = wrap([child]), wrap()
core.accept([grandchild[1], stranger[1]])
need(until(lambda: stranger[0] in legacy and parents[0][0] in legacy), "the bridge does not work")
has_crossed = until(lambda: child[0] in legacy and grandchild[0] in legacy, 40)
say(f"the legacy node has {sum(it in legacy for it, _ in parents)} parents; the child: {child[0] in legacy}; its child: {grandchild[0] in legacy}")
say("the bridge's log:", (ROOT / "bridge.log").read_text())
sys.exit(not has_crossed)
