"""L30: The first two records of a segment have the same bit flipped, and so agree on another secret.

The next start takes the segment for another pool's, and gives up the intact payments in it.
"""

import sys

from harness import Node, make, say

node = Node("node").start()
payments = [make() for _ in range(100)]
for payment in payments:
    node.pay(payment)
node.kill()
for payment in payments[:2]:
    node.damage(payment)

node.start()
lost = sum(not node.holds(it) for it in payments[2:])
say(f"{lost} of {len(payments) - 2} undamaged payments are lost")
sys.exit(1 if lost else 0)
