"""T237: One of a node's three outbound peers is full, and is restarted. No node is missing, and yet the node with room refuses digests from then on.
With --control the full peer is not restarted.
"""

import sys
import threading
import time

from harness import BINARY, CONTROL, NODES, Node, make, need, say, until

WATCH_S, FIRST = 60, BINARY
node, second, third = listeners = [Node("listener", "--no-discovery", listens=True, program=FIRST) for _ in range(3)]
for it in listeners:
    it.flags += [other for other in listeners if other is not it]
full = Node("full", "--no-discovery", "--max-pool-size", "16MiB", third, listens=True)
node.flags += [full]
for it in NODES:
    it.start()
need(until(lambda: all(it.is_ready() for it in NODES)))


def answers() -> tuple[int | None, int | None, bool]:
    return node.get(make()), node.ask("/v1/digest")[0], node.is_ready()


def pay(gateway: Node) -> None:
    while True:
        gateway.batch([make() for _ in range(4)])
        time.sleep(0.1)


for it in (full, second):
    threading.Thread(target=pay, args=[it], daemon=True).start()
time.sleep(3)
for _ in range(8):
    second.accept([make(size=60_000) for _ in range(40)])
    time.sleep(0.3)
time.sleep(5)
need(full.submit(make()) == "busy" and until(lambda: answers() == (404, 200, True)))
if not CONTROL:
    full.stop()
    full.start()
ends_at = time.time() + WATCH_S
while time.time() < ends_at:
    time.sleep(10)
    say("a new ID, the digest and readiness at the node with room:", seen := answers())
say("the full node's debts:", [it[65:].split(" 0/0/")[0][:90] for it in full.recorded_gaps()])
sys.exit(0 if seen == (404, 200, True) else 1)
