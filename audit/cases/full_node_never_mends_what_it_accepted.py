"""T200: A node accepts a payment and its child, and then its pool fills. One bit of the payment is damaged. Its peer has a copy, and yet it is
not fetched again, cannot be submitted again, and its child is left out of listings.

With --control the pool has room.
"""

import sys
import time

from harness import CONTROL, NODES, Node, id_of, make, need, say, until

peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", "--max-pool-size", "64MiB" if CONTROL else "16MiB", peer).start()
need(until(lambda: all(it.is_ready() for it in NODES)), "they are not ready")
node.pay(parent := make())
node.pay(child := make([parent]))
need(until(lambda: peer.holds(child)), "the payments did not spread")
for _ in range(7):
    peer.accept([make(size=50_000) for _ in range(50)])
need(CONTROL or until(lambda: "largest size" in str(node.status()["busy"])), "the pool did not fill")
time.sleep(6)
node.damage(parent)
node.get(parent)
need(until(lambda: node.status()["damage_found"] > 0), "the damage was not found")
is_back = until(lambda: node.get(parent) == 200, 45, 0.5)
is_listed = id_of(child).encode() in node.ask("/v1/admissions?follow=false&partial=true")[1]
say(f"GET gives {node.get(parent)}, sending it again {node.submit(parent)}; its child is listed: {is_listed}")
print("the damaged payment was fetched again" if is_back else "the damaged payment was not fetched again in 45 s")
sys.exit(int(not is_back))
