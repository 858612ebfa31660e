"""T1863. A listener of 0.3.0 has a disk whose syncs take 330 ms, which is enough for each OK.
An upgraded gateway with 20 payments a second asks it about its receipts five times a second, on the terms that make it sync on its
writer's thread. Its own clients wait behind those syncs, and are refused.

$TIDEWIRE_0_3_0 is the last release. With --control the gateway runs that too.
"""

import os
import sys
import threading
import time

from harness import BINARY, CONTROL, ROOT, Node, compile_library, make, need, say, until

OLD = os.environ["TIDEWIRE_0_3_0"]
peer, slow = Node("peer", "--no-discovery", listens=True, program=OLD), ROOT / "slow"
peer.environment.update(LD_PRELOAD=compile_library("slower_syncs"), SLOW_SYNCS=str(slow), SYNC_MS="330")
peer.start()
gateway = Node("gateway", "--no-discovery", peer, program=OLD if CONTROL else BINARY).start()
need(until(lambda: gateway.get(make()) == 404))
peer.pay(make())
time.sleep(1)
slow.touch()


def pay() -> None:
    while True:
        gateway.submit(make())
        time.sleep(0.05)


threading.Thread(target=pay, daemon=True).start()
answers = []
for number in range(30):
    time.sleep(0.5 + number % 7 / 10)
    answers.append(peer.submit(make()))
say("busy:", answers.count("busy"), "of", len(answers))
sys.exit(int(answers.count("busy") > 2))
