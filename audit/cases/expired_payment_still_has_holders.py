"""W304: Half a minute after a payment has expired everywhere, a lookup with peers=true still counts a peer as holding it.

With --control the lookup waits until `max-clock-error` has passed too.
"""

import json
import sys
import time

from harness import CONTROL, Node, id_of, make, need, now, until

FLAGS = ("--no-discovery", "--ttl", "10s", "--max-clock-error", "40s")

peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer).start()
need(until(node.is_ready), "it is not ready")
payment = make(created=now() - 39_000)
expires_at_ms = node.json("/v1/transactions?until=relayed", payment)["expires_at_ms"]
time.sleep((expires_at_ms - now()) / 1000 + (50 if CONTROL else 30))
need(peer.get(payment) == 404, "the peer still serves it")
result = node.json("/v1/lookups?peers=true", json.dumps({"ids": [id_of(payment)]}).encode())["results"][0]
print(f"it is {result['state']}, and {result['peers_holding']} of {result['peers_asked']} peers are said to hold it")
sys.exit(int(result["peers_holding"] > 0))
