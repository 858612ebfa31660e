"""T301: Two nodes are joined only by a full node. One of them also dials a listener that has no outbound peer.
Nothing is missing and nothing has failed, but that listener gives no digest, though its only peer does.

With --control the listener dials its peer too.
"""

import sys

from crossing import PLAIN, SMALL, fill
from harness import CONTROL, Node, make, need, say, until

full = Node("full", *SMALL, listens=True).start()
seed = Node("seed", *PLAIN, listens=True)
near = Node("near", *PLAIN, full, seed, listens=True)
seed.start(*[near] * CONTROL)
near.start()
far = Node("far", *PLAIN, full).start()
fill([full])
for it in (near, far):
    it.accept([make() for _ in range(200)])
need(until(lambda: len({it.json("/v1/digest?partial=true")["sha256"] for it in (seed, near, far)}) == 1, 30, 1))
need(until(lambda: near.ask("/v1/digest")[0] == 200, 40, 1))
answers = until(lambda: seed.ask("/v1/digest")[0] == 200, 45, 1)
say(seed.json("/v1/digest"))
sys.exit(int(not answers))
