"""L48: a stop's handover leaves out what the node takes from a peer while it is stopping.

A node dials two listeners, `origin` and `heir`, which have no other link. The origin accepts payments with `until=relayed`, several
times a second. The node is told to stop, and goes on taking them and sending receipts. 1.5 s later the origin dies for good.
The stop then says that it has handed over, though its pool has the only copies left. That is removed, to see whether a peer has them.
In the control the payments end just before the stop.
"""

import shutil
import signal
import sys
import time

from harness import CONTROL, Node, framed, make, need, say, until

origin = Node("origin", "--no-discovery", listens=True).start()
heir = Node("heir", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", origin, heir).start()
need(until(lambda: all(it.is_ready() for it in (origin, heir, node))))
relayed: list[bytes] = []


def pay_for(seconds: float) -> None:
    end = time.time() + seconds
    while time.time() < end and node.process.poll() is None:
        payments = [make() for _ in range(10)]
        results = origin.json("/v1/batches?until=relayed", framed(payments))["results"]
        relayed.extend(it for it, result in zip(payments, results) if result.get("relayed"))


pay_for(4)
node.process.send_signal(signal.SIGTERM)
(time.sleep if CONTROL else pay_for)(1.5)
origin.kill()
node.process.wait()

is_handed_over = node.has_handed_over()
say(f"{len(relayed)} were called relayed; the stop said:", node.log.read_text().splitlines()[-2])
need(relayed and (is_handed_over or not CONTROL), "no receipts, or the control did not hand over")
held = [it for it in relayed if node.holds_on_disk(it)]
if is_handed_over:
    shutil.rmtree(node.pool)
node.start()
until(lambda: all(heir.holds(it) and node.holds(it) for it in held), 15, 0.2)
lost = [it for it in held if not heir.holds(it) and not node.holds(it)]
say(f"its pool had {len(held)} of them, and {len(lost)} are now nowhere; answers: {[(heir.get(it), node.get(it)) for it in lost[:1]]}")
sys.exit(1 if lost else 0)
