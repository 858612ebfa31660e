"""T314: `key-file` has been added to the settings, and the node has not been restarted yet. The runbook ("A pinned peer is missing") and
deploy/tidewire.toml have the operator run `tidewire key`, and do not say as whom. As root it makes a key that the node's user cannot
read. From then on every reload is refused, and the node does not start. The case needs root.

In the control the node's user runs it.
"""

import os
import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say

USER = 65532
need(os.geteuid() == 0, "it needs root")
ROOT.chmod(0o755)
node = Node("node", program=shutil.copy(BINARY, ROOT / "tidewire"))
node.folder.mkdir(0o700)
os.chown(node.folder, USER, USER)
node.start(user=USER, group=USER).stop()
words = [node.program, "key", "--key-file", node.folder / "key"]
subprocess.run(words, user=USER if CONTROL else None, check=True, stdout=subprocess.DEVNULL)
node.launch("--key-file", node.folder / "key", user=USER, group=USER)
time.sleep(1)
say(f"status {node.process.poll()}:", node.log.read_text().splitlines()[-1])
sys.exit(int(node.process.poll() is not None))
