"""W202: A peer of 0.1.0 lacks messages without which its neighbours give wrong answers. Its greeting must be refused, and the log must say why.

In the control it greets with today's features, and must be refused by nobody.
"""

import sys

import peer
from harness import CONTROL, Node, say, until

HELLO, FEATURES_OF_THE_FIRST_RELEASE = 0, 1 | 2

node = Node("node", listens=True).start()
if not CONTROL:
    peer.FEATURES = FEATURES_OF_THE_FIRST_RELEASE
dialler = peer.Peer(node, wants=[HELLO])
until(lambda: not dialler.is_open or not dialler.inbox.empty())
if CONTROL:
    sys.exit(0 if dialler.is_open else 1)
is_welcomed = not dialler.inbox.empty()
is_explained = not is_welcomed and until(lambda: "too old to link with; upgrade it" in node.log.read_text(), 10)
say(f"welcomed: {is_welcomed}; the log ends with:", node.log.read_text().splitlines()[-1])
sys.exit(0 if is_explained and node.status()["peers"]["inbound"] == 0 else 1)
