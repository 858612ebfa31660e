"""T1479. A node's disk takes 0.34 s for a sync, so an OK takes 0.7 s of the 0.8 s that it may. It gets one payment a
second, and its peer floods a hundred. Now the node also syncs for that peer's sake, a client waits behind that, and
gets `busy`. 0.3.0 accepts all.

With --control the peer has no clients.
"""

import random
import sys
import threading
import time
from collections import Counter

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until


def flood() -> None:
    while not CONTROL:
        peer.batch([make() for _ in range(5)])
        time.sleep(0.05)


peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", peer)
node.environment.update(LD_PRELOAD=compile_library("slower_syncs"), SLOW_SYNCS=str(ROOT / "slow"), SYNC_MS="340")
need(until(node.start().is_ready))
node.pay(make())
(ROOT / "slow").touch()
threading.Thread(target=flood, daemon=True).start()
time.sleep(2)
answers: Counter[tuple[str, bool]] = Counter()
for _ in range(30):
    answers[node.submit(make()), node.is_ready()] += 1
    time.sleep(0.5 + random.random())
say("answers, each with whether the node was then ready:", dict(answers))
sys.exit(int(set(answers) != {("accepted", True)}))
