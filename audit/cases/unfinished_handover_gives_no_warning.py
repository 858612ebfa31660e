"""T210: A node stops while two of its three outbound peers are full, and lack its payments. It exits with 0, and gives no warning.

In the control all have room.
"""

import sys

from harness import CONTROL, Node, make, need, say, until

sizes = ["1GiB"] * 3 if CONTROL else ["1GiB", "16MiB", "16MiB"]
peers = [Node("peer", "--no-discovery", "--max-pool-size", size, listens=True).start() for size in sizes]
node = Node("node", "--no-discovery", *peers).start()
need(until(lambda: node.is_ready() and node.status()["peers"]["outbound"] == 3))
for _ in range(8):
    node.accept([make(size=60_000) for _ in range(50)])
before = len(node.log.read_text())
status = node.stop()
held, log = [it.status()["transactions"] for it in peers], node.log.read_text()[before:]
say(f"status {status}; of 400 the peers hold {held}\n{log}")
sys.exit(1 if min(held) < 400 and "WARN" not in log else 0)
