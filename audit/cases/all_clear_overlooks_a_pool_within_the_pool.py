"""L23: A pool that was set aside is moved back while there is a new one, so `mv` puts it inside that.

The node never looks at it, and logs at its next stop that its pool "may be removed".
"""

import shutil
import sys

from harness import ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node").start()
payments = node.accept([make() for _ in range(100)])
node.stop()
aside = node.pool.rename(ROOT / "pool.1800000000")
node.start(peer).stop()

shutil.move(aside, node.pool)
node.start(peer).pay(make())
need(until(node.is_ready), "the node did not become ready")
said = len(node.log.read_text())
node.stop()
if "may be removed" in node.log.read_text()[said:]:
    shutil.rmtree(node.pool)
left = b"".join(path.read_bytes() for path in node.folder.rglob("*.segment"))
lost = sum(it not in left and not peer.holds(it) for it in payments)
say(f"{lost} of {len(payments)} accepted payments are lost")
sys.exit(1 if lost else 0)
