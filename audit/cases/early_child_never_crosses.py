"""N58: N58's fix gives a payment up if the one request that fetches it again fails. It and its descendants never reach the legacy network, and the bridge logs nothing.

A payment with 65 parents comes before the one that its envelope cannot name. A gateway before the bridge's node answers one request with 502. With --control it does not.
With --misdated there is no fault, and the payment between it and a punctual descendant is dated two hours ago, by a wallet whose clock is wrong.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
node, address, legacy, is_misdated = Node("node", program=BRIDGE_NODE).start(), free_address(), set(), "--misdated" in sys.argv
refusals = [] if CONTROL or is_misdated else [(502, b"Bad Gateway")]
gateway = Gateway(node, lambda line: line.startswith("GET /v1/transactions/") and refusals and refusals.pop())
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: node.is_ready() and is_listening(address)))
spawn(BRIDGE, "run", "--api", gateway.api, "--legacy", address, stderr=open(ROOT / "bridge.log", "a"))


def listen():
    reader = socket.create_connection(address.split(":")).makefile("rb")
    while size := reader.read(4):
        legacy.add(reader.read(int.from_bytes(size, "big")))


def wrap(parents=(), late_ms=0):
    """A payment and its envelope, by the rule of docs/migration.md."""
    time.sleep(0.002)
    payment = struct.pack(">QB", (time_ms := now()) - late_ms, len(parents)) + b"".join(hashlib.sha256(it).digest() for it, _ in parents) + os.urandom(50)
    return payment, make([it for _, it in parents[-64:]], created=time_ms, payload=payment)


threading.Thread(target=listen, daemon=True).start()
parents = [wrap() for _ in range(65)]
chain = [wrap(parents)]
chain.append(wrap(chain[-1:], 7_200_000 if is_misdated and not CONTROL else 0))
chain.append(wrap(chain[-1:]))
node.accept([it for _, it in parents[1:] + chain])
time.sleep(1)
node.pay(parents[0][1])
time.sleep(2)
chain.append(wrap(chain[-1:]))
node.pay(chain[-1][1]), node.pay((stranger := wrap())[1])
need(until(lambda: stranger[0] in legacy and parents[0][0] in legacy), "the bridge does not work")
has_crossed = until(lambda: all(it in legacy for it, _ in chain), 35)
say("on the legacy network: the payment and its descendants:", [it in legacy for it, _ in chain])
say("the bridge's log:", (ROOT / "bridge.log").read_text())
sys.exit(not has_crossed)
