"""T73: once 1,000 payments are held at a bridge, a chain passes only one payment with over 64 parents a second, and never catches up.

A legacy wallet makes a chain of 200 payments a second, and every 70th names the 69 before it. The bridge has been down for 15 s. All clocks
are right. The case fails if the newest to have crossed is over 10 s old, 30 s after the bridge's start. With --control those name only 64.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
seed = Node("seed", listens=True, program=BRIDGE_NODE).start()
node, address, ids = Node("node", seed, program=BRIDGE_NODE).start(), free_address(), []
need(until(node.is_ready))
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
link = socket.create_connection(address.split(":"))


def drain():
    while link.recv(1 << 16):
        pass


def pay():
    for number, time_ms in enumerate(range(first_ms, first_ms + 100_000, 5), 1):
        time.sleep(max(0, time_ms - now()) / 1000)
        parents = ids[-1:] if number % 70 else ids[-64 if CONTROL else -69 :]
        payment = struct.pack(">QB", time_ms, len(parents)) + b"".join(parents) + os.urandom(100)
        ids.append(hashlib.sha256(payment).digest())
        link.sendall(struct.pack(">I", len(payment)) + payment)


threading.excepthook, first_ms = lambda _: None, now() - 15_000
[threading.Thread(target=it, daemon=True).start() for it in (drain, pay)]
time.sleep(1)
spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=open(ROOT / "bridge.log", "a"))
for _ in range(3):
    time.sleep(10)
    crossed = node.status()["transactions"]
    lag = (now() - first_ms - 5 * crossed) / 1000
    say(f"{crossed} of {len(ids)} have crossed, and the newest of them is {lag:.1f} s old")
say("The bridge's log:", (ROOT / "bridge.log").read_text()[-300:])
sys.exit(lag > 10)
