"""W1761: a node says `not_stored` of a payment that this very request has stored, and that its peer holds.

A batch has a child ahead of its parent, and an orphan, so it stays open for 8 s. The first two are admitted at once, and spread.
Their segment is sealed meanwhile, and then reads fail for a while. `Batches::reply` looks each `Held` member up, and turns an
error into `Busy::Unreadable`, which the API takes for a refusal that has stored nothing. The control has a sound disk. Needs `cc`.
"""

import sys
import threading
import time
from typing import Any

from harness import CONTROL, ROOT, Node, compile_library, framed, make, need, say, until

OUTAGE, FLAGS = ROOT / "reads-fail", ("--max-pool-size", "64MiB")
node = Node("node", *FLAGS, listens=True)
node.environment.update(LD_PRELOAD=compile_library("failing_reads"), OUTAGE=str(OUTAGE))
peer = Node("peer", *FLAGS, node.start()).start()
need(until(lambda: node.is_ready() and peer.is_ready()), "the nodes are not ready")

parent = make()
child, orphan = make([parent]), make([make()])
answers: list[Any] = []
sender = threading.Thread(target=lambda: answers.append(node.json("/v1/batches", framed([child, parent, orphan]))))
sender.start()
need(until(lambda: peer.holds(child), 3), "the child has not spread")
for _ in range(10):
    peer.accept([make() for _ in range(1000)])
    time.sleep(0.4)
if not CONTROL:
    OUTAGE.touch()
sender.join()
OUTAGE.unlink(missing_ok=True)
answer = answers[0]["results"][0]
say("the child's answer:", answer, "and the peer's:", peer.get(child))
sys.exit(answer.get("cause") == "not_stored" and peer.holds(child))
