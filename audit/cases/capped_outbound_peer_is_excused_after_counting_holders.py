"""W280: After half a minute of lookups with peers=true, a node denies what its capped outbound peer has accepted, though that was never late.

The node has two outbound peers, of which one has --max-upload. A client counts the holders of 1,000 payments that all hold, for 40 s.
Then the capped peer accepts a burst, which is looked up at the node. There is no fault. With --control nobody counts holders.
"""

import collections
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, NODES, Node, id_of, make, need, say, until

seed = Node("seed", "--no-discovery", listens=True).start()
capped = Node("capped", "--no-discovery", seed, "--max-upload", "128KiB", listens=True).start()
node = Node("node", "--no-discovery", seed, capped).start()
need(until(lambda: all(it.is_ready() for it in NODES) and node.status()["peers"]["outbound"] == 2), "the nodes are not ready")
common = seed.accept([make() for _ in range(1000)])
need(until(lambda: all(it.status()["transactions"] == 1000 for it in NODES)), "the payments did not spread")


def look_up(payments: list[str], query: str = "") -> list[str]:
    body = json.dumps({"ids": [id_of(it) for it in payments]}).encode()
    return [it["state"] for it in node.json(f"/v1/lookups{query}", body).get("results", [])]


ends_at = time.time() + 40
while time.time() < ends_at:
    look_up(common, "" if CONTROL else "?peers=true")
    time.sleep(0.1)
time.sleep(5)
need(node.get(make()) == 404, "the node denies nothing")
batches = [[make() for _ in range(1000)] for _ in range(6)]
batches = [capped.accepted(batch) for batch in batches]
need(sum(map(len, batches)) >= 5000, "the burst was not accepted")
states: collections.Counter[int | str] = collections.Counter()
for _ in range(2):
    for answer in ThreadPoolExecutor(6).map(look_up, batches):
        states.update(answer)
say(dict(states))
print(f"answers of `absent` for payments that a linked outbound peer had accepted: {states['absent']}")
sys.exit(1 if states["absent"] else 0)
