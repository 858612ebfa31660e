"""W1502: A node holds 40,000 payments that no peer has, and one bit of one flips. A start would answer 503
for it until it is back. But the operator runs `adopt` first, as for any change of `ttl`. That mends the segment behind
the pledge's back. The node then gives 404 for the accepted payment, and a whole digest without it.

With --peer it is no network of one, but was cut off. In the control `adopt` is not run.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS = [] if CONTROL else ["--ttl", "3h"]
peers = [Node("peer", listens=True).start()] if "--peer" in sys.argv else []
node = Node("node", *peers).start()
need(until(node.is_ready))
[it.stop() for it in peers]
payments = [it for _ in range(40) for it in node.accept([make(size=100) for _ in range(1000)])]
time.sleep(1.5)
need(node.stop() == 0)
node.damage(payment := payments[20_000])
if not CONTROL:
    for it in (node, *peers):
        adopt = [BINARY, "adopt", "--data-dir", it.folder, *FLAGS]
        need(subprocess.run(adopt, capture_output=True, check=False).returncode == 0, "adopt has failed")
nodes = [it.start(*FLAGS) for it in (*peers, node)]
need(until(node.is_ready))
until(lambda: all(it.get(payment) == 404 for it in nodes), 8, 0.5)
answers = [it.get(payment) for it in nodes]
say("GET:", answers, "; digest:", node.ask("/v1/digest")[0], node.json("/v1/digest").get("count"), "of 40,000")
sys.exit(int(404 in answers))
