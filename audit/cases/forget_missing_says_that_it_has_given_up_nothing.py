"""W1271: Damage has taken the only copy of a payment, and the node answers 503 for it. `forget missing` gives that up
for good, and says "has given up nothing". An operator who meant the IDs of a gap is not told that a loss was accepted.

In the control nothing is damaged.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, need, say, until

node = Node("node").start()
payments = node.accept([make() for _ in range(300)])
node.stop()
if not CONTROL:
    node.damage(payments[5])
node.start()
need(until(lambda: node.get(payments[5]) == (200 if CONTROL else 503)))
said = subprocess.run([BINARY, "forget", "missing", "--api", node.api], capture_output=True, text=True, check=True).stdout
is_denied = until(lambda: node.get(payments[5]) == 404, 3, 0.2)
say(said.strip(), "; GET:", node.get(payments[5]))
sys.exit(int(is_denied and "nothing" in said))
