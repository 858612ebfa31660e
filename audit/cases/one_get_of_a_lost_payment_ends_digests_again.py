"""T231: A dialler loses its pool before it has relayed some payments. It is back, and all nodes give equal digests again. Then a payer asks
another node for a lost payment, once. From then on nodes refuse digests. With --control the payer asks for an ID that never existed.

With --direct it asks the listener's own listener, and otherwise a node two hops away.
"""

import json
import shutil
import sys
import time

from harness import CONTROL, NODES, Node, id_of, make, need, say, until

WATCH_S = 40
top = Node("top", "--no-discovery", listens=True)
upper = Node("upper", "--no-discovery", top, listens=True)
listener = Node("listener", "--no-discovery", upper, listens=True)
middle = Node("middle", "--no-discovery", listener, listens=True)
edge = Node("edge", "--no-discovery", middle)
holder = Node("holder", "--no-discovery", "--max-upload", "100kB", listener)


def refusing() -> list[str]:
    return [it.folder.name for it in NODES if it.ask("/v1/digest")[0] != 200]


for node in NODES:
    node.start()
need(until(lambda: all(it.is_ready() for it in NODES)))
first = holder.pay(make())
need(until(lambda: edge.holds(first)))
paid = holder.accept([make(size=60_000) for _ in range(12)])
listener.ask("/v1/lookups", json.dumps({"ids": [id_of(it) for it in paid]}).encode(), timeout=2.5)
holder.kill()
shutil.rmtree(holder.pool)
holder.start()
(holder.folder / "pool-has-vanished").unlink(missing_ok=True)
time.sleep(25)
need(until(lambda: not refusing(), 90, 1), "digests did not come back")
lost = [it for it in paid if not listener.holds_on_disk(it)]
need(lost, "all was relayed")
asked = upper if "--direct" in sys.argv else edge
say("all give digests; the payer is told", asked.get(make() if CONTROL else lost[-1]))
time.sleep(WATCH_S)
stuck = refusing()
say(f"{WATCH_S} s later these refuse digests:", stuck)
sys.exit(1 if stuck else 0)
