"""W1500: A node accepts payments, and its peer is then retired into it, so it has the only copies. It is
restarted, and one bit of one record has flipped meanwhile. It logs the damage. "Until what it has lost is back, neither
it nor its peers give a 404 or a digest for those timestamps." It and its next peer give both.

With --down the first peer is not retired, but only down, with its copy intact. In the control the segment has been
sealed by an earlier restart.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

node = Node("node", "--no-discovery", listens=True).start()
retired = Node("retired", "--no-discovery", node).start()
need(until(lambda: node.is_ready() and retired.is_ready()))
payments = node.accept([make() for _ in range(300)])
time.sleep(3)
need(retired.stop() == 0)
if "--down" not in sys.argv:
    need(subprocess.run([BINARY, "import", retired.folder, "--api", node.api], check=False).returncode == 0)
    shutil.rmtree(retired.pool)
payment = payments[150]
if CONTROL:
    node.stop()
    node.start()
    need(until(lambda: any("-" in it.name and payment in it.read_bytes() for it in node.segments())), "none is sealed")
node.stop()
node.damage(payment)
node.start()
peer = Node("peer", "--no-discovery", node).start()
need(until(node.is_ready, 60))
until(lambda: node.get(payment) == peer.get(payment) == 404, 15, 0.5)
answers = [it.get(payment) for it in (node, peer)]
say([line[28:160] for line in node.log.read_text().splitlines() if "ERROR" in line])
say("GET:", answers, "; digest:", node.ask("/v1/digest")[0], node.json("/v1/digest").get("count"), "of 300")
sys.exit(int(404 in answers))
