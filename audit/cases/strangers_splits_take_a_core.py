"""T26: Strangers whose splits are all charged for cost a node more than the half of a core that their buckets add up to.

120 inbound peers each ask for 2,304 slices one by one, six times a second. With --control they send only KeepAlive.
The verdict depends on the machine's speed.
"""

import sys
import time

from harness import CONTROL, Node, make, now, say
from peer import KEEP_ALIVE, Peer, message, number

SPLIT, BY_SUM = 16, 1

node = Node("node", "--no-discovery", listens=True).start()
first = (now() - 60_000) // 64
for start in range(first, first + 2400, 100):
    node.accept([make(size=40, created=slice * 64) for slice in range(start, start + 100) for _ in range(100)])
peers = [Peer(node) for _ in range(120)]
queries = b"".join(number(0 if index else first) + number(4 * 64 + BY_SUM) for index in range(36))
question = message(KEEP_ALIVE) if CONTROL else message(SPLIT, queries)


def share_of_a_core(seconds):
    began, before = time.time(), node.cpu_seconds()
    for tick in range(1, 6 * seconds + 1):
        for peer in peers:
            peer.send(question)
        time.sleep(max(0, began + tick / 6 - time.time()))
    return (node.cpu_seconds() - before) / (time.time() - began)


share_of_a_core(5)  # This uses up what they have saved.
share = share_of_a_core(10)
say(f"{share:.2f} of a core, with {sum(peer.is_open for peer in peers)} links open")
sys.exit(share > 0.5)
