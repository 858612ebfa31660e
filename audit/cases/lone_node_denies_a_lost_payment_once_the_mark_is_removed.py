"""W1209: A network of one accepts a payment, and its pool goes back to a snapshot. The operator removes `pool-has-vanished`, as the
runbook says. The node must "then refuse only those submissions' IDs, until they expire or you run `tidewire forget missing`".
It says 404 and `absent`.

In the control the node has a peer, which was down when the payment was accepted.
"""

import json
import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, id_of, make, need, say, until

peers = [Node("peer", listens=True).start()] if CONTROL else []
node = Node("node", *peers).start()
need(until(node.is_ready))
node.pay(make())
node.stop()
shutil.copytree(node.pool, ROOT / "snapshot")
need(until(node.start().is_ready))
[it.stop() for it in peers]
node.pay(payment := make())
need(node.stop() == 0)
shutil.rmtree(node.pool)
(ROOT / "snapshot").rename(node.pool)

[it.start() for it in (*peers, node)]
need(until(node.is_ready, 40))
need((node.folder / "pool-has-vanished").exists() and node.get(payment) == 503, "the rollback was not noticed")
(node.folder / "pool-has-vanished").unlink()
need(until(lambda: node.get(make(created=int(id_of(payment)[:16], 16))) == 404), "the mark's removal has no effect")
time.sleep(1)
answer, lookup = node.get(payment), node.ask("/v1/lookups", json.dumps({"ids": [id_of(payment)]}).encode())[1].decode()
say("GET of the accepted payment:", answer, "; its lookup:", lookup)
sys.exit(int(answer == 404 or "absent" in lookup))
