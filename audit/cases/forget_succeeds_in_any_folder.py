"""W312: `forget` is given the folder above a node's. It exits with 0, forgets nothing, and deletes a file of the operator's there.

In the control it is given the node's.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, say

node = Node("node").start()
node.stop()
notes = ROOT / "missing.txt"
notes.write_text("the payments that we must ask customers to send again\n")
status = subprocess.run([BINARY, "forget", "missing", "--data-dir", node.folder if CONTROL else ROOT], check=False).returncode
say(f"status {status}, and the folder has", sorted(it.name for it in ROOT.iterdir()))
sys.exit(0 if notes.exists() and (status == 0) == CONTROL else 1)
