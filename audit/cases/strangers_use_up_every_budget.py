"""T26: Strangers that use up two sets of buckets, while late stamps enlarge one, cost a slow or busy machine over half a core.

120 inbound peers each probe and split 2,304 slices six times a second, while 500 late stamps a second come.
The verdict depends on the machine's speed.
"""

import random
import sys
import time

from harness import Node, make, now, say
from peer import PROBE, Peer, message, number

SPLIT, BY_SUM = 16, 1

node = Node("node", "--no-discovery", listens=True).start()
first = (now() - 60_000) // 64
for start in range(first, first + 2400, 100):
    node.accept([make(size=40, created=slice * 64) for slice in range(start, start + 100) for _ in range(100)])
peers = [Peer(node) for _ in range(120)]
queries = b"".join(number(0 if index else first) + number(4 * 64 + BY_SUM) for index in range(36))
probe = message(PROBE, number(now()) + bytes(4) + number(first) + number(4 * 2304 + BY_SUM))
question = message(SPLIT, queries) + probe


def share_of_a_core(seconds):
    began, before = time.time(), node.cpu_seconds()
    for tick in range(1, 6 * seconds + 1):
        for peer in peers:
            peer.send(question)
        node.batch([make(size=40, created=now() - random.randrange(5000, 110_000)) for _ in range(83)])
        time.sleep(max(0, began + tick / 6 - time.time()))
    return (node.cpu_seconds() - before) / (time.time() - began)


share_of_a_core(5)  # This uses up what they have saved.
share = share_of_a_core(10)
say(f"{share:.2f} of a core, with {sum(peer.is_open for peer in peers)} links open")
sys.exit(share > 0.5)
