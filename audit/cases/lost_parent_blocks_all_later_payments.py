"""N4: One damaged record keeps everything that its node accepts afterwards from reaching any peer, though it is
unrelated.

The node accepts a chain of 1,000 while its peers are down, and one bit of the first is flipped. The rest become
orphans at each peer and fill the node's share there. From then on the peers ask it for nothing newer, in the flood
or in the repair. With --control no bit is flipped.
"""

import sys
import time

from harness import CONTROL, Node, make, until

Node.timeout_s = 30

peers = [Node(f"peer{at}", "--no-discovery", listens=True) for at in range(3)]
origin, chain = Node("origin", "--no-discovery").as_if_told().start(*peers), [make()]
origin.accept(chain)
for _ in range(100):
    for _ in range(10):
        chain.append(make(chain[-1:]))
    origin.accept(chain[-10:])
    time.sleep(0.1)
origin.stop()
for segment in [] if CONTROL else origin.segments():
    content = bytearray(segment.read_bytes())
    if (at := content.find(chain[0][-64:])) >= 0:
        content[at] ^= 1
        segment.write_bytes(content)
[peer.start(*peers) for peer in peers]
origin.start(*peers).get(chain[0])
time.sleep(15)
payments = []
for _ in range(20):
    payments += origin.accept([make()])
    time.sleep(0.5)
count = lambda: [sum(peer.get(it) == 200 for it in payments) for peer in peers]
is_delivered = until(lambda: count() == [20] * 3, 60, 1)
print(
    f"of 20 accepted payments with no parents, the peers hold {count()}; they have "
    f"{[peer.status()['orphan_bytes'] for peer in peers]} B of orphans, and are ready: {[peer.is_ready() for peer in peers]}"
)
sys.exit(0 if is_delivered else 1)
