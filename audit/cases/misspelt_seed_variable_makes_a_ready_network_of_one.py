"""W1268: The seed is given in TIDEWIRE_SEEDS, which is no setting. The same slip in the file stops the start. The node must
not pass /readyz all alone. With --control, the name is right and the seed is down.
"""

import sys

from harness import CONTROL, Node, free_address, make, say, until

node = Node("node")
node.environment["TIDEWIRE_SEED" if CONTROL else "TIDEWIRE_SEEDS"] = free_address()
node.launch()
is_ready = until(node.is_ready, 8)
say("ready:", is_ready, "; a submission:", node.submit(make()), "; a look-up:", node.get(make()), node.log.read_text())
sys.exit(int(is_ready))
