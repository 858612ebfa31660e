"""T208: Three nodes start on the small side of a partition, with grown address books. Their seed answers, but is not dialled for minutes.

The books are written here, in the node's own form, in place of hours among 16,000 listeners. In the control each has 16 entries.
"""

import sys

from harness import CONTROL, Node, isolate, run, say, until

isolate()
# Packets to 10.0.0.0/8 vanish.
for command in (
    "link add near type veth peer name far",
    "address add 172.16.0.1/24 dev near",
    "link set near up",
    "link set far up",
    "neighbour add 172.16.0.2 lladdr 02:00:00:00:00:01 dev near",
    "route add 10.0.0.0/8 via 172.16.0.2",
):
    run(f"ip {command}")
seed = Node("seed", listens=True).start()
nodes = [Node("node", seed) for _ in range(3)]
for node in nodes:
    node.folder.mkdir()
    lines = (f"10.0.{at // 250}.{at % 250 + 1}:7400 heard {at % 64:08x}\n" for at in range(16 if CONTROL else 16_000))
    (node.folder / "addresses.txt").write_text("".join(lines))
    node.start()
are_ready = until(lambda: all(it.is_ready() for it in nodes), 90, 0.5)
say([it.status()["not_ready"] for it in nodes])
sys.exit(0 if are_ready else 1)
