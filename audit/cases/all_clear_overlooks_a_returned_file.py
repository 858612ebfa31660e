"""L18: A segment's file that had gone is renamed back into the pool, as the runbook says, and the node is stopped within 5 s.

The node has not looked at its folder since, and logs that its pool "may be removed". The file has the only copies.
Control: stopped 7 s after the file came back, it has handed them on.
"""

import shutil
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node").start()
payments = node.accept([make() for _ in range(100)])
node.stop()
segment = max(node.segments(), key=lambda path: path.stat().st_size)
away = segment.rename(ROOT / "away")
node.start(peer).pay(make())
need(until(node.is_ready), "the node did not become ready")

away.rename(segment)
time.sleep(7 if CONTROL else 0)
said = len(node.log.read_text())
node.stop()
is_cleared = "may be removed" in node.log.read_text()[said:]
if is_cleared:
    shutil.rmtree(node.pool)
node.start(peer)
until(lambda: peer.holds(payments[0]), 15)
lost = sum(not peer.holds(it) and not node.holds(it) for it in payments)
say(f"the stop gave {'an' if is_cleared else 'no'} all-clear, and {lost} of {len(payments)} accepted payments are lost")
sys.exit(1 if lost else 0)
