"""W1865. Gateways pay 100 times a second through a peer whose syncs take 300 ms, which is enough for its own OKs. Each is stopped
cleanly, logs a finished handover, and stays down for a `ttl`. The peer holds all. None may become a dead letter.

The peer may need two syncs and a rest of 0.5 s to answer a stop's last question.
With --control the peer's disk is fast.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

FLAGS = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"]
peer, slow = Node("peer", *FLAGS, listens=True), ROOT / "slow"
peer.environment.update(LD_PRELOAD=compile_library("slower_syncs"), SLOW_SYNCS=str(slow))
peer.environment.update(SYNC_MS="0" if CONTROL else "300")
peer.start()
gateways = [Node("gateway", *FLAGS, peer).start() for _ in range(5)]
need(until(lambda: all(it.get(make()) == 404 for it in gateways)))
slow.touch()


def pay_and_stop(number: int) -> int:
    batches = 100 + 7 * number
    for _ in range(batches):
        gateways[number].accept([make() for _ in range(5)])
        time.sleep(0.05)
    need(gateways[number].stop() == 0 and gateways[number].has_handed_over())
    return 5 * batches


with ThreadPoolExecutor(len(gateways)) as threads:
    paid = sum(threads.map(pay_and_stop, range(len(gateways))))
need(peer.status()["transactions"] == paid, "the peer lacks some")
slow.unlink()
time.sleep(24)
for gateway in gateways:
    gateway.start()
time.sleep(6)
say("dead letters:", letters := [it.status()["dead_letters"] for it in gateways])
sys.exit(int(any(letters)))
