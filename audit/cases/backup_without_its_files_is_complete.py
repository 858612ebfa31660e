"""W292: A backup that was cut short after its first file, `format`, is restored as "Complete", with status 0.

In the control the copy is whole.
"""

import shutil
import sys

from harness import CONTROL, ROOT, Node, until
from importing import chains, run_import, stopped_node_with

source, backup = stopped_node_with(chains(1000)), ROOT / "backup"
shutil.copytree(source.pool, backup, ignore=lambda _, names: [] if CONTROL else set(names) - {"format"})
node = Node("node").start()
status, held = run_import(backup, node)[0], node.status()["transactions"]
print(f"status {status}, and the node holds {held} of 1000")
sys.exit(1 if status == 0 and not until(lambda: node.status()["transactions"] == 1000, 2) else 0)
