"""T2042. Eleven nodes find each other, and carry steady traffic. One is stopped cleanly and hands over, and its last record is damaged.
It starts again, and has everything back from former peers. No node has left, but it does not dial just the same ones.
All must give digests again. It may take several runs, since it passes if all the former links return.

With --control nothing is damaged.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, need, say, until

seed = Node("seed", "--outbound", "3", listens=True).start()
peers = [seed, *(Node("peer", "--outbound", "3", seed, listens=True).start() for _ in range(9))]
time.sleep(10)
node = Node("node", "--outbound", "3", seed, listens=True).start()
time.sleep(8)
nodes = [node, *peers]
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in nodes), 60))
payments: list[bytes] = []
ended = threading.Event()


def pay() -> None:
    while not ended.wait(0.02):
        payments.extend(seed.accepted([make() for _ in range(4)]))


threading.Thread(target=pay, daemon=True).start()
time.sleep(12)
need(node.stop() == 0 and node.has_handed_over(), "no handover")
time.sleep(3)
ended.set()
time.sleep(1)
if not CONTROL:
    log = node.segments()[-1].read_bytes()
    node.damage(next(it for it in reversed(payments) if it in log))
node.start()
time.sleep(3)
is_whole = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in nodes), 70, 0.5)
say("digests:", [it.ask("/v1/digest")[0] for it in nodes], "; held:", {it.status()["transactions"] for it in nodes})
sys.exit(int(not is_whole))
