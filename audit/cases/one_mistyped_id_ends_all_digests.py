"""H102: One GET of an ID whose last digit is wrong stops the digests and whole listings of the node and all its peers, until expiry.

Three healthy listeners hold one payment. There is no fault. With --control the wrong digit is in the first half of the hash.
"""

import sys
import time

from harness import CONTROL, Node, make, need, say, until

WAIT_S = 60

nodes = [Node(name, "--no-discovery", listens=True) for name in "abc"]
for node in nodes:
    node.flags += [other for other in nodes if other is not node]
    node.start()
need(until(lambda: all(it.is_ready() and it.status()["peers"]["outbound"] == 2 for it in nodes)), "the nodes did not link")
payment = nodes[0].pay(make())
need(until(lambda: all(it.holds(payment) for it in nodes)), "the payment did not spread")


def refusing() -> int:
    answers = [(it.ask("/v1/digest")[0], it.ask("/v1/admissions?follow=false")[0]) for it in nodes]
    return sum(it != (200, 200) for it in answers)


need(until(lambda: refusing() == 0), "no digests to begin with")
at = 16 if CONTROL else 79
typo = payment[:at] + ("1" if payment[at] == "0" else "0") + payment[at + 1 :]
say("a GET of the mistyped ID:", *nodes[1].ask(f"/v1/transactions/{typo}"))
time.sleep(6)
is_kept = until(lambda: refusing() == 0, WAIT_S, 1)
status = nodes[1].status()
say("the node that was asked:", {key: status.get(key) for key in ("missing", "partial", "transactions")})
if not is_kept:
    nodes[1].stop()
    nodes[1].start()
    until(nodes[1].is_ready)
    say("after its restart, refusing:", refusing())
print(f"nodes that refuse digests or whole listings {WAIT_S} s after one GET: {0 if is_kept else refusing()} of 3")
sys.exit(0 if is_kept else 1)
