"""W349: A node accepts payments while its peer is down, and is stopped at once. At its next start `pool` is empty.
Neither it nor its peer may deny those, and it may give no digest. Once the old pool has been imported, both give 404s and digests again.

In the control the pool is there.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node", peer).start()
need(until(lambda: node.get(make()) == 404))
peer.stop()
node.pay(payment := make())
node.stop()
if not CONTROL:
    node.pool.rename(ROOT / "volume")
    node.pool.mkdir()
[it.start() for it in (peer, node)]
need(until(lambda: node.is_ready() and peer.get(make()) == 404, 40), "they do not catch up")
answers = [node.get(payment), peer.get(payment), node.ask("/v1/digest")[0]]
say("GET at the node and at its peer, and a digest:", answers)
if CONTROL:
    sys.exit(int(404 in answers))
subprocess.run([BINARY, "import", ROOT / "volume", "--api", node.api], check=True)
is_over = until(lambda: all([it.get(payment), it.get(make()), it.ask("/v1/digest")[0]] == [200, 404, 200] for it in (node, peer)), 20)
sys.exit(int(answers != [503] * 3 or not is_over))
