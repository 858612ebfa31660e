"""N141: A segment is cut short, the peer supplies all again, and the node is restarted cleanly within 5 s. A stop does not save
`pool/lost`, and its slices' shares are never checked against the pool. So room stays kept for what is held, until it expires,
and the node turns away peers' payments that fit.

In the control the restart comes 6 s later.
"""

import os
import sys
import time

from harness import CONTROL, Node, make, need, say, until

peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", "--max-pool-size", "32MiB", peer).start()
need(until(node.is_ready))
node.accept([make() for _ in range(3000)])
time.sleep(3)
os.truncate(node.segments()[0], 4096)
need(until(lambda: "dropped bad records" in node.log.read_text()), "the damage was not found")
need(until(lambda: node.json("/v1/digest?partial=true").get("count") == 3000), "it was not mended")
time.sleep(6 if CONTROL else 0)
node.stop()
need(until(node.start().is_ready))
for _ in range(15):
    time.sleep(0.2)
    peer.accept([make(size=51_000) for _ in range(40)])
has_all: bool = until(lambda: node.status()["transactions"] == 3600, 20)
say(f"it holds {node.status()['transactions']} of 3600; `lost` is there: {(node.pool / 'lost').exists()}")
sys.exit(int(not has_all))
