"""N98: A bridge carries nothing of a dense backlog that is expiring, since each batch expires on its way and the bridge then pauses.

The legacy pool has 900,000 payments in 500 chains, 2,000 for each second, which is more than a bridge can hold. The oldest have just
expired. In the control they have ten minutes left. It takes about 3 GB of memory.
"""

import sys

from bridging import BRIDGE_NODE, Legacy, payment, start_bridge
from harness import CONTROL, Node, now, say, until

COUNT, CHAINS, PER_MS, LIFE_MS = 900_000, 500, 2, 7_320_000
node, legacy, pool = Node("node", program=BRIDGE_NODE).start(), Legacy(), list[bytes]()
first_ms = now() - LIFE_MS + (600_000 if CONTROL else -10_000)
for serial in range(COUNT):
    pool.append(payment(first_ms + serial // PER_MS, [pool[-CHAINS]] if serial >= CHAINS else []))
legacy.pay(*pool)
start_bridge(node.api, legacy.address)


def count_missing() -> int:
    held = node.status()["transactions"]
    return max(0, COUNT - PER_MS * max(0, now() - LIFE_MS - first_ms) - held)


has_crossed = until(lambda: not count_missing(), 120, 1)
say(f"{count_missing()} living payments have not crossed")
sys.exit(int(not has_crossed))
