"""T242: a node whose link is reset by a cut answers `busy` for some seconds, though a node that is cut off is to accept.

In the control there is no cut.
"""

import socket
import sys
import time

from harness import CONTROL, HOST, Node, Proxy, make, need, say, until

peer = Node("peer", listens=True).start()
target, silent = peer.address, socket.create_server((HOST, 0))
line = Proxy(lambda: target)
node = Node("node", "--no-discovery", line).start()
need(until(node.is_ready))
node.accept([make()])
time.sleep(3)
if not CONTROL:
    target = f"{HOST}:{silent.getsockname()[1]}"
    line.close()
details = []
for _ in range(10):
    time.sleep(0.1)
    details.append(node.json("/v1/transactions", make()).get("detail", ""))
refusals = [it for it in details if "reset" in it]
say(f"{len(refusals)} of {len(details)} were refused:", *refusals[:1])
sys.exit(bool(refusals))
