"""W189: No fault. A wallet on Tidewire whose clock is 90 s ahead, which the API allows, has its payments come back as second transactions.

It wraps by the guide's rule, so the stamp is the payment's own time. A bridge lets such a payment spread first only if another would
give it a *later* stamp. With --control the wallet's clock is 90 s behind. The guide allows "now and then", or one in a hundred;
the case fails above five. `bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import collections, os, pathlib, struct, subprocess, sys, time

from harness import BINARY, CONTROL, Node, free_address, is_listening, make, need, now, say, spawn, until

ERROR_MS = -90_000 if CONTROL else 90_000
BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
first = Node("first", listens=True, program=BRIDGE_NODE).start()
nodes = [first] + [Node("node", first, listens=True, program=BRIDGE_NODE).start() for _ in range(5)]
need(until(lambda: all(it.is_ready() for it in nodes)))
address = free_address()
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)))
for node in nodes[1:5]:
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=subprocess.DEVNULL)
time.sleep(8)
for _ in range(200):
    time_ms = now() + ERROR_MS
    nodes[5].pay(make(created=time_ms, payload=struct.pack(">QB", time_ms, 0) + os.urandom(100)))
    time.sleep(0.05)
time.sleep(22)
counts = collections.Counter(subprocess.check_output([BRIDGE_NODE, "watch", "--api", first.api, "--no-follow", "-f", "hex"]).split())
need(len(counts) == 200, f"{len(counts)} arrived")
doubled = sum(count > 1 for count in counts.values())
say(f"the wallet's clock is {ERROR_MS // 1000:+} s out: {doubled} of 200 payments became two transactions")
sys.exit(doubled > 10)
