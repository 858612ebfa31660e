"""W1500: W471 is back for all that a peer has once confirmed. A node accepts 200 payments, and its peer gets
them. The peer is taken out of service, so the node has the only copies. The node is stopped cleanly, and one bit of its
newest segment goes bad, or with --short the file is cut short. It starts, logs the damage, and gets a new peer. Both
then give 404 for the accepted payment, and `clock` to a resend. After the flipped bit they give a whole digest too.

In the control the node has been restarted once before the same damage, which seals that segment. It answers 503.
"""

import os
import sys
import time

from harness import CONTROL, Node, make, need, say, until

FLAGS = ("--no-discovery", "--max-clock-error", "10s")

node = Node("node", *FLAGS, listens=True).start()
old_peer = Node("old-peer", *FLAGS, node).start()
need(until(lambda: node.is_ready() and old_peer.is_ready()))
payments = []
for _ in range(10):
    payments += node.accept([make() for _ in range(20)])
    time.sleep(0.07)
lost = payments[110]
need(until(lambda: old_peer.status()["transactions"] == len(payments)))
time.sleep(5)
need(old_peer.stop() == 0)
time.sleep(1)

need(node.stop() == 0)
if CONTROL:
    node.start()
    time.sleep(3)
    need(node.stop() == 0)
if "--short" in sys.argv:
    os.truncate(max(node.segments(), key=lambda it: it.stat().st_size), 30_000)
else:
    node.damage(lost)
node.start()
new_peer = Node("new-peer", *FLAGS, node).start()

is_denied = until(lambda: 404 in (node.get(lost), new_peer.get(lost)), 50, 0.5)
time.sleep(5)
status = node.status()
need(status["damage_found"] > 0 and node.get(lost) != 200, "the damage was not found")
say(f"GET: {node.get(lost)} at the node, {new_peer.get(lost)} at its peer; a resend: {node.submit(lost)}")
say(f"a digest: {node.ask('/v1/digest')[0]}; damage_found: {status['damage_found']}; may_lack: {status['may_lack']}")
sys.exit(int(is_denied))
