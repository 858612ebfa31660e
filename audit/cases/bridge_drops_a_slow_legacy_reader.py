"""H83: With the first form of its fix, a bridge drops a legacy node that reads slowly but steadily, every 30 s, and begins its pool again. The end never crosses.

The pool has 700 payments of 400 B. The legacy node is on loopback and reads 4 kB/s, so it would have all in 73 s. With --control it reads 20 kB/s.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

from harness import *

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
RATE, node, address, links = 20_000 if CONTROL else 4000, Node("node", program=BRIDGE_NODE).start(), free_address(), []
paid = node.accept([make(created=(time_ms := now()), payload=struct.pack(">QB", time_ms, 0) + os.urandom(400)) for _ in range(700)])
server = socket.create_server((HOST, int(address.split(":")[1])))


def read(link, got):
    try:
        while data := link.recv(1000):
            got += data
            time.sleep(len(data) / RATE)
    except OSError:
        pass


def serve():
    while link := server.accept()[0]:
        links.append(bytearray())
        threading.Thread(target=read, args=(link, links[-1]), daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=open(ROOT / "errors", "w"))
crossed = lambda: sum(any(it[10:] in got for got in links) for it in paid)
until(lambda: crossed() == len(paid), 110, 5)
say(f"{crossed()} of {len(paid)} have crossed, over {len(links)} links. The bridge started over {(ROOT / 'errors').read_text().count('starting over')} times")
sys.exit(crossed() < len(paid))
