"""T1060. A loaded node's clock is stepped three hours back. It is restarted, and its clock is put right. Nothing is lost.

It must give a digest again. It saved a gap that ended before it began, and its next start took that line for a lost record.
"""

import random
import sys
import threading
import time

from harness import Node, make, need, now, say, until

node, *peers = nodes = [Node("node", listens=True).set_clock_error() for _ in range(4)]
for it in nodes:
    it.start(*(other for other in nodes if other is not it))
need(until(lambda: all(it.is_ready() for it in nodes)))


def pay() -> None:
    while True:
        for peer in peers:
            peer.batch([make(created=now() + random.choice([0, random.randint(-100_000, 100_000)])) for _ in range(3)])
        time.sleep(0.03)


threading.Thread(target=pay, daemon=True).start()
time.sleep(12)
node.set_clock_error(-3 * 3_600_000)
time.sleep(2)
node.stop()
node.start(*peers)
time.sleep(2)
node.set_clock_error()
gives_a_digest = until(lambda: node.ask("/v1/digest")[0] == 200, 60, 0.5)
say(f"it gives a digest: {gives_a_digest}; its gaps: {node.status().get('gaps')}")
sys.exit(not gives_a_digest)
