"""W1503: Three nodes hold the same accepted payments. The operator's tool runs the runbook's "Starting
afresh" on all at once. Each has its old pool in its own folder, and knows that. Until an import has brought a payment
back, they are ready, and give 404 for it and a digest of nothing. A network of one refuses meanwhile.

With --unmounted their pools' volumes are missing after a common restart. Each marks `pool-has-vanished`, and denies
all. In the control one node keeps its pool.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

nodes = [Node("node", listens=True) for _ in range(3)]
for node in nodes:
    node.flags += [it for it in nodes if it is not node]
    node.start()
need(until(lambda: all(it.is_ready() for it in nodes)))
payments = nodes[0].accept([make() for _ in range(300)])
time.sleep(4)
for node in nodes:
    node.process.terminate()
for node in nodes:
    need(node.process.wait() == 0)
for node in nodes[CONTROL:]:
    node.pool.rename(ROOT / f"volume-{node.folder.name}" if "--unmounted" in sys.argv else node.folder / "pool.aside")
for node in nodes:
    node.start()
until(lambda: all(it.is_ready() for it in nodes), 40)
until(lambda: all(it.get(payments[0]) == 404 for it in nodes), 5, 0.5)
answers, digests = [it.get(payments[0]) for it in nodes], [it.json("/v1/digest").get("count") for it in nodes]
say("GET:", answers, "; digests:", digests, "; marks:", [(it.folder / "pool-has-vanished").exists() for it in nodes])
sys.exit(int(404 in answers))
