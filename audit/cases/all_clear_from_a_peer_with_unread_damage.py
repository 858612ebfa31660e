"""L24: A node's only peer has damaged copies of its payments, which nothing has read. The node is stopped.

The peer's index has them all, so it promises to keep them, and the node logs that its pool "may be removed".
Control: with no damage, the all-clear is given and true.
"""

import shutil
import sys

from harness import CONTROL, Node, make, need, say, until

peer = Node("peer", listens=True).start()
node = Node("node").start(peer)
payments = node.accept([make() for _ in range(100)])
need(until(lambda: all(map(peer.holds_on_disk, payments))), "the peer did not write them")
for payment in [] if CONTROL else payments[40:60]:
    peer.damage(payment)

node.stop()
is_cleared = "may be removed" in node.log.read_text()
need(is_cleared or not CONTROL, "there was no all-clear")
if is_cleared:
    shutil.rmtree(node.pool)
peer.kill()
peer.start()
node.start(peer)
until(lambda: all(map(peer.holds, payments)), 15)
lost = sum(not peer.holds(it) and not node.holds(it) for it in payments)
say(f"the stop gave {'an' if is_cleared else 'no'} all-clear, and {lost} of {len(payments)} accepted payments are lost")
sys.exit(1 if lost else 0)
