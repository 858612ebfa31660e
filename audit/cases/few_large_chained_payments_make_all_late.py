"""H62: One burst of 9,000 large chained payments ($COUNT) makes everybody else's payments cross ever later, for as long as the chain takes (H62, with 47 times fewer payments, and far below its limit).

Each leaves its envelope no room for a parent. Others make 5,000 payments a second ($OTHERS) without parents. The case fails if those are over 10 s behind after 50 s.
With --control the large ones are 100 B smaller, so that the parent fits. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

COUNT, OTHERS = (int(os.environ.get(*it)) for it in (("COUNT", 9000), ("OTHERS", 5000)))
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
        while time_ms >= first_ms + 3000 and len(ids) < COUNT:
            head = struct.pack(">QB", time_ms, len(ids[-1:])) + b"".join(ids[-1:])
            payments.append(head + bytes((65_326 if CONTROL else 65_426) - len(head)) + os.urandom(100))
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


threading.excepthook, first_ms, crossed = lambda _: None, now(), set()
[threading.Thread(target=it, daemon=True).start() for it in (lambda: all(iter(lambda: link.recv(1 << 20), b"")), pay, follow)]
time.sleep(1)
spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
for _ in range(5):
    time.sleep(10)
    say(f"the chain is {lag('chain'):.1f} s behind, and the others {lag('others'):.1f} s")
sys.exit(lag("others") > 10)
