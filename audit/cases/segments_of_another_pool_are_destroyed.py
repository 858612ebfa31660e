"""L22: The segments of a pool that was set aside are moved into the new pool, whose checksums have another secret.

They have the only copies of what the node had accepted. It takes them for a torn write or for damage.
"""

import shutil
import sys
import time

from harness import ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node").start()
payments = node.accept([make() for _ in range(100)])
node.stop()
aside = node.pool.rename(ROOT / "aside")
node.start(peer)
need(until(node.is_ready), "the node did not become ready")
node.stop()

for segment in aside.glob("*.segment"):
    segment.rename(node.pool / segment.name)
node.start(peer)
time.sleep(7)
said = len(node.log.read_text())
node.stop()
if "may be removed" in node.log.read_text()[said:]:
    shutil.rmtree(node.pool)
left = b"".join(path.read_bytes() for path in node.folder.glob("pool/*"))
lost = sum(it not in left and not peer.holds(it) for it in payments)
say(f"{lost} of {len(payments)} accepted payments are lost")
sys.exit(1 if lost else 0)
