"""W1477. An upgraded node's only peer still runs 0.3.0. It serves each payment, and says `relayed`, which means
that it has synced it. Half a second after the last, the peer is killed, and stays down for a lifetime. The last
payments become dead letters. Between two nodes of 0.3.0, or two new ones, none does.

With --control the peer is upgraded too.
"""

import os
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS = ["--ttl", "8s", "--max-clock-error", "2s", "--no-discovery"]
peer = Node("peer", *FLAGS, listens=True, program=BINARY if CONTROL else os.environ["TIDEWIRE_0_3_0"]).start()
node = Node("node", *FLAGS, peer).start()
need(until(node.is_ready))
time.sleep(3)
for _ in range(30):
    need(node.json("/v1/transactions?until=relayed", make()).get("relayed"), "a payment was not relayed")
    time.sleep(0.1)
time.sleep(0.5)
peer.kill()
time.sleep(16)
say("of 30 that were relayed, so many are dead letters:", letters := node.status()["dead_letters"])
sys.exit(int(letters > 0))
