"""T1487. A node's machine loses power 3 s after its last OK, and its newest segment is cut short. Its peer stays up, has
everything, and gives it back. The log says that the loss is no longer in doubt. But the pledge goes on doubting every
stamp, so neither node gives a digest or a 404 until expiry.

In the control the node is only killed, with the same damage.
"""

import os
import sys
import time

from harness import CONTROL, Node, isolate, make, need, reboot_machine, say, until

isolate()
peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", peer).start()
need(until(lambda: node.is_ready() and peer.is_ready()))
time.sleep(2)
payments = node.accept([make() for _ in range(100)])
time.sleep(3)
need(peer.status()["transactions"] == len(payments))
node.kill()
if not CONTROL:
    reboot_machine()
os.truncate(max(node.segments(), key=lambda it: it.stat().st_size), 3000)
node.start()
need(until(lambda: node.status()["transactions"] == len(payments)), "they did not come back")
is_kept = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, peer)), 35, 0.5)
say("digests:", [it.ask("/v1/digest")[0] for it in (node, peer)], "; GET:", node.get(make()))
say("vouched for:", "no longer in doubt" in node.log.read_text(), "; may_lack:", node.status()["may_lack"])
sys.exit(int(not is_kept))
