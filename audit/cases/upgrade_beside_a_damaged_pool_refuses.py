"""T1507. A node of 0.3.0 has started afresh after damage, and keeps the old pool, as its runbook says. It has everything back from its peers.
It is then upgraded. It and its peers must give digests again.

With --live the other pool is a copy that was made while the node ran. With --control there is none. $TIDEWIRE_0_3_0 is the last release.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

OLD = os.environ["TIDEWIRE_0_3_0"]
peers = [Node("peer", "--no-discovery", listens=True, program=OLD).start()]
peers.append(Node("peer", "--no-discovery", peers[0], listens=True, program=OLD).start())
node = Node("node", "--no-discovery", *peers, program=OLD).start()
nodes = [node, *peers]
need(until(lambda: all(it.get(make()) == 404 for it in nodes)))
payments = peers[0].accept([make() for _ in range(100)])
time.sleep(3)
if "--live" in sys.argv:
    subprocess.run(["cp", "--archive", node.pool, node.folder / "pool.backup"], check=True)
elif not CONTROL:
    need(node.stop() == 0)
    node.damage(payments[50])
    node.pool.rename(node.folder / "pool.old")
    node.start()
need(until(lambda: all(it.json("/v1/digest").get("count") == 100 for it in nodes)))
need(node.stop() == 0)

node.program = BINARY
node.start()
time.sleep(3)
is_whole = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in nodes), 60, 0.5)
say("digests:", [it.ask("/v1/digest")[0] for it in nodes], "; held:", [it.status()["transactions"] for it in nodes])
say("an unknown payment:", [it.get(make()) for it in nodes])
sys.exit(int(not is_whole))
