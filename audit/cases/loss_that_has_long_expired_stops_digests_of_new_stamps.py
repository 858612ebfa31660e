"""T1484. A node is killed, its newest segment is cut, and it stays down until all that it ever held has expired. Its peer
is replaced meanwhile. At its start it doubts every stamp up to that start, though it was down and had none of them. So
it gives no digest and no 404 for those stamps for a whole lifetime. Release 0.3.0 answers within seconds.

In the control the segment is left whole.
"""

import os
import sys
import time

from harness import CONTROL, Node, make, need, now, say, until

FLAGS = ("--ttl", "40s", "--max-clock-error", "2s", "--no-discovery")
old_peer = Node("old-peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS).start(old_peer)
need(until(lambda: node.is_ready() and old_peer.is_ready()))
time.sleep(6)
payments = node.accept([make() for _ in range(100)])
need(until(lambda: old_peer.get(payments[-1]) == 200))
time.sleep(0.5)
node.kill(), old_peer.kill()
if not CONTROL:
    os.truncate(max(node.segments(), key=lambda it: it.stat().st_size), 3000)
time.sleep(55)

peer = Node("new-peer", *FLAGS, listens=True).start()
other = Node("other", *FLAGS, peer).start()
need(until(lambda: peer.is_ready() and other.is_ready()))
absent = make()
peer.pay(make())
need(until(lambda: peer.get(absent) == 404))
node.start(peer)
began, digest = time.time(), f"/v1/digest?from_ms={now() - 10_000}"
need(until(node.is_ready))
time.sleep(3)
is_kept = until(lambda: all(it.ask(digest)[0] == 200 for it in (node, peer)), 22, 0.5)
say(f"{time.time() - began:.0f} s after its start, at the node and its peer:")
say("digests:", [it.ask(digest)[0] for it in (node, peer)], "; GET:", [it.get(absent) for it in (node, peer)])
say(node.status()["may_lack"])
sys.exit(int(not is_kept))
