"""H62: one payer's held payments stop everybody's crossing, for a second for each payment of a chain that he chooses.

He makes a chain of 150 payments that leave an envelope no room for a parent, and 423,000 small children of the last. Somebody else then pays.
The case fails if that has not crossed after 45 s. With --control there are 400,000 children. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
node, address = Node("node", program=BRIDGE_NODE).start(), free_address()
need(until(node.is_ready))
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
link, payments, parent = socket.create_connection(address.split(":")), [], b""
threading.excepthook = lambda _: None
threading.Thread(target=lambda: all(iter(lambda: link.recv(1 << 16), b"")), daemon=True).start()
for _ in range(150):
    payments.append((struct.pack(">QB", now(), bool(parent)) + parent + os.urandom(65_526))[:65_526])
    parent = hashlib.sha256(payments[-1]).digest()
head = struct.pack(">QB", now(), 1) + parent
payments += [head + struct.pack(">I", it) for it in range(400_000 if CONTROL else 423_000)]
link.sendall(framed(payments))
bridge = spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
time.sleep(3)
other, began = struct.pack(">QB", now(), 0) + b"somebody else's", time.time()
link.sendall(framed([other]))
has_crossed = until(lambda: node.holds(b"\1" + other[:8] + b"\0" + other), 45, 0.2)
say(f"crossed: {has_crossed}, after {time.time() - began:.0f} s; the node holds {node.status()['transactions']}")
sys.exit(not has_crossed)
