"""T78: a chain in which payments with over 64 parents recur still never catches up, now at a higher rate.

A legacy wallet makes a chain of 1,500 payments a second ($RATE), and every 70th names the 69 before it. Others make 4,000 a second ($OTHERS) without parents.
The bridge has been down for 15 s ($DOWN). All clocks are right. The case fails if the chain is over 10 s behind, 50 s after the bridge's start.
With --control those name only 64. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

RATE, OTHERS, DOWN = (int(os.environ.get(*it)) for it in (("RATE", 1500), ("OTHERS", 4000), ("DOWN", 15)))
BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
node, address, ids, strangers = Node("node", program=BRIDGE_NODE).start(), free_address(), [], []
need(until(node.is_ready))
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
link, marks = socket.create_connection(address.split(":")), {"chain": [], "others": []}


def pay():
    for time_ms in itertools.count(first_ms, 100):
        time.sleep(max(0, time_ms - now()) / 1000)
        payments = [struct.pack(">QB", time_ms, 0) + os.urandom(100) for _ in range(OTHERS // 10)]
        marks["others"] += payments[-1:]
        for number in range(RATE // 10):
            parents = ids[-1:] if (len(ids) + 1) % 70 else ids[-64 if CONTROL else -69 :]
            payments.append(struct.pack(">QB", time_ms + number * 1000 // RATE, len(parents)) + b"".join(parents) + os.urandom(100))
            ids.append(hashlib.sha256(payments[-1]).digest())
        marks["chain"].append(payments[-1])
        link.sendall(framed(payments))


def lag(kind):
    """The age of the oldest marked payment that the node has not listed."""
    return next(((now() - int.from_bytes(it[:8], "big")) / 1000 for it in marks[kind] if it[-100:] not in crossed), 0)


def follow():
    watch = spawn(BRIDGE_NODE, "watch", "--api", node.api, "--format", "hex", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    for line in watch.stdout:
        crossed.add(bytes.fromhex(line[-201:].decode()))


threading.excepthook, first_ms, crossed = lambda _: None, now() - 1000 * DOWN, set()
[threading.Thread(target=it, daemon=True).start() for it in (lambda: all(iter(lambda: link.recv(1 << 20), b"")), pay, follow)]
time.sleep(1)
spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
for _ in range(5):
    time.sleep(10)
    say(f"the chain is {lag('chain'):.1f} s behind, and the others {lag('others'):.1f} s")
sys.exit(lag("chain") > 10)
