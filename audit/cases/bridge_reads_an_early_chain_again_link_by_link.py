"""T313: Once 64 MiB of early payments are kept, a bridge reads an early chain again link by link, each by a replay of the whole legacy pool.

A child with a right time waits for all of that, 2 s or more a link. In the control the budget is not used up.
"""

import sys
import time

from bridging import BRIDGE_NODE, LOG, Legacy, carriers, payment, start_bridge
from harness import CONTROL, Node, now, say, until

legacy, node = Legacy(), Node("node", "--ttl", "60s", "--max-clock-error", "5s", program=BRIDGE_NODE).start()
start_bridge(node.api, legacy.address)
time.sleep(1)
if not CONTROL:
    legacy.pay(*(payment(now() + 42_000, size=size) for size in [60_000] * 1200 + [100] * 400))
chain: list[bytes] = []
for _ in range(60):
    chain.append(payment(now() + 42_000, chain[-1:]))
legacy.pay(*chain)
time.sleep(9)
legacy.pay(child := payment(now(), chain[-1:]))
has_crossed = until(lambda: carriers(node, child), 30, 1)
say(f"the child has crossed: {has_crossed}; replays: {LOG.read_text().count('again')}")
sys.exit(0 if has_crossed else 1)
