"""H105: OP1: a node starts after damage to any one file that it can do without. A `pool/draft` that cannot be removed stops every start.

A folder of that name stands in for a damaged inode. With --control it is a plain file.
"""

import sys

from harness import CONTROL, Node, make, say, until

node = Node("node").start()
id = node.pay(make())
node.stop()
(node.pool / "draft").touch() if CONTROL else (node.pool / "draft").mkdir()
node.launch()
until(lambda: node.process.poll() is not None or node.get(id) == 200, 20)
say(node.log.read_text().splitlines()[-1])
print(f"the accepted payment gets: {(status := node.get(id))}")
sys.exit(0 if status == 200 else 1)
