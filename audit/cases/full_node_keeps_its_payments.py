"""N5: A node with a small pool is cut off for 90 s, and accepts a payment every 3 s. After the heal, the others'
backlog fills its pool. Most of its own payments then reach nobody, though it is linked to three nodes that have
room, are ready, and answer 404 for them. With --control its pool is large enough.
"""

import sys
import time

from harness import CONTROL, NODES, Node, Proxy, free_address, make, need, until

addresses = [free_address() for _ in range(3)]
seeds = [word for it in addresses for word in ("--seed", it)]
others = [Node(f"large-{at}", "--no-discovery", "--listen", it, *seeds).start() for at, it in enumerate(addresses)]
is_cut = False
gates = [Proxy(lambda it=it: None if is_cut else it) for it in addresses]
seeds = [word for it in gates for word in ("--seed", it.address)]
small = Node("small", "--no-discovery", "--max-pool-size", "1GiB" if CONTROL else "16MiB", *seeds).start()
need(until(lambda: all(node.is_ready() for node in NODES), 30), "the nodes are not ready")


def load(seconds):
    """About 1,000 a second."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        others[0].accepted([make() for _ in range(50)])
        time.sleep(0.04)


is_cut, own = True, []
[gate.close() for gate in gates]
for _ in range(30):
    own.append(small.pay(make()))
    load(3)
is_cut, healed_at = False, time.time()
for seconds in (30, 60, 120):
    load(healed_at + seconds - time.time())
    denied = [it for it in own if all(node.get(it) == 404 for node in others)]
    print(
        f"{seconds} s after the heal: {len(denied)} of 30 get 404 from all other nodes, of which",
        f"{sum(node.is_ready() for node in others)} are ready. The small node has {small.status()['peers']['outbound']} links",
    )
    if seconds == 30:
        is_late = any(node.get(it) != 200 for it in own for node in others)
    if not denied:
        break
small.stop()
print("after its clean stop:", sum(others[0].get(it) == 404 for it in own), "get 404")
print(*small.log.read_text().splitlines()[-2:], sep="\n")
sys.exit(int(is_late))
