"""N1362: A gateway takes 4,000 payments a second, and each names the 64 before it as parents. Its peer keeps up, and is then down for 15 s.

It must catch up within 30 s of its start. With --control the payments are as large, and have no parents.
"""

import hashlib
import os
import struct
import sys
import threading
import time

from harness import CONTROL, Node, need, now, say, until

RATE, SIZE, PARENTS = 4000, 2600, 0 if CONTROL else 64


def pay() -> None:
    began = time.time()
    parents: list[bytes] = []
    while True:
        batch = []
        for _ in range(RATE // 20):
            head = struct.pack(">BQB", 1, now(), len(parents)) + b"".join(parents)
            batch.append(head + os.urandom(SIZE - len(head)))
            parents = [batch[-1][1:9] + hashlib.sha256(batch[-1]).digest(), *parents][:PARENTS]
        while set(gateway.batch(batch)) != {"accepted"}:
            time.sleep(0.05)
        accepted[0] += len(batch)
        time.sleep(max(0, began + accepted[0] / RATE - time.time()))


def lag_s() -> float:
    return (accepted[0] - peer.status().get("transactions", 0)) / RATE


peer, accepted = Node("peer", "--no-discovery", listens=True).start(), [0]
gateway = Node("gateway", "--no-discovery", peer).start()
need(until(lambda: gateway.is_ready() and peer.is_ready()))
threading.Thread(target=pay, daemon=True).start()
time.sleep(8)
need(accepted[0] > 7 * RATE and lag_s() < 2, "this machine does not carry the load")
say(f"before the fault the peer is {lag_s():.1f} s behind")
peer.kill()
time.sleep(15)
peer.start()
need(until(lambda: bool(peer.status()["links"]), 30), "the nodes did not link again")
for seconds in (10, 20, 30, 40):
    has_caught_up = until(lambda: lag_s() < 2, 10, 0.25)
    say(f"within {seconds} s of its link it is {lag_s():.1f} s behind, after {peer.cpu_seconds():.0f} s of processor time")
    if has_caught_up:
        sys.exit(seconds > 30)
say(peer.status()["not_ready"])
sys.exit(1)
