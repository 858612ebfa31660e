"""W353: An import of a backup says "`tidewire adopt` it for them". `adopt` with that same path exits with 0, having made a
new, empty pool inside the backup. `import` then refuses the backup at any node, and `verify` calls it sound and empty.

In the control `adopt` is given the folder above.
"""

import shutil
import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, make, need
from importing import run_import, stopped_node_with

backup = ROOT / "backup/pool"
shutil.copytree(stopped_node_with([make() for _ in range(10)]).pool, backup)
need(run_import(backup, Node("shorter", "--ttl", "1h").start())[0] == 1)
path = backup.parent if CONTROL else backup
subprocess.run([BINARY, "adopt", "--data-dir", path, "--ttl", "1h"], check=False)
subprocess.run([BINARY, "verify", "--data-dir", path], check=False)
sys.exit(int(run_import(backup, Node("same").start())[0] != 0))
