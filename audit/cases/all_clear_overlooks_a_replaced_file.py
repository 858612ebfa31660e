"""L21: A segment has been cut short, and mended without its only copies. A whole copy is renamed over it while the node runs.

The node never looks into that file, and however much later it is stopped, logs that its pool "may be removed".
Control: a restart in between salvages them.
"""

import os
import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node").start()
payments = node.accept([make() for _ in range(100)])
node.stop()
segment = max(node.segments(), key=lambda path: path.stat().st_size)
backup = shutil.copy(segment, ROOT / "backup")
os.truncate(segment, segment.stat().st_size // 2)
node.start(peer).pay(make())
need(until(node.is_ready), "the node did not become ready")

os.rename(backup, segment)
time.sleep(12)
if CONTROL:
    node.stop()
    need(until(node.start(peer).is_ready), "the node did not become ready")
said = len(node.log.read_text())
node.stop()
is_cleared = "may be removed" in node.log.read_text()[said:]
if is_cleared:
    shutil.rmtree(node.pool)
node.start(peer)
until(lambda: peer.holds(payments[-1]), 15)
lost = sum(not peer.holds(it) and not node.holds(it) for it in payments)
say(f"the stop gave {'an' if is_cleared else 'no'} all-clear, and {lost} of {len(payments)} accepted payments are lost")
sys.exit(1 if lost else 0)
