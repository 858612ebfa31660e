"""T150: after a loss of power, a write that was never confirmed passes for damage, and the node is unready until that expires.

One client submits until the log has prepared space. It then sends a chain of three, whose first record begins two bytes before a
sector ends. The power fails during that sync: this sector does not arrive, and the later ones do. With --control it is four bytes.
"""

import sys

from harness import CONTROL, Node, make, need, say, until

SECTOR, HEADER, LEFT = 512, 18, 4 if CONTROL else 2

node = Node("node").start()
confirmed = [make(size=SECTOR - HEADER) for _ in range(300)] + [make(size=SECTOR - HEADER - LEFT)]
chain = [make(size=600)]
chain += [make(chain, 600)]
chain += [make(chain[1:], 600)]
for payment in confirmed:
    node.pay(payment)
watermark = (node.pool / "synced").read_bytes()
node.accept(chain)
node.kill()

with node.open_segment_with(chain[0]) as segment:
    segment.seek(0)
    content = segment.read()
    start = content.index(chain[0]) - HEADER
    need(-start % SECTOR == LEFT and not content.endswith(chain[-1]), "no space was prepared")
    segment.seek(start)
    segment.write(content[-LEFT:])
(node.pool / "synced").write_bytes(watermark)

node.start()
is_ready = until(node.is_ready, 15)
say("/readyz:", node.ask("/readyz"), "an absent ID:", node.get(make()), "a digest:", node.ask("/v1/digest")[0])
sys.exit(0 if is_ready and all(node.get(it) == 200 for it in confirmed) else 1)
