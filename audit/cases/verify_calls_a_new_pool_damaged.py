"""W375: A node's pool is removed, and it makes a sound new one. `verify` must list the mark, and not call that damage."""

import shutil
import subprocess
import sys

from harness import BINARY, Node, make, say

node = Node("node").start()
node.pay(make())
node.stop()
shutil.rmtree(node.pool)
node.start().stop()
done = subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True, text=True, check=False)
say(f"status {done.returncode}: {done.stdout}")
sys.exit(int(done.returncode != 0 or "pool-has-vanished" not in done.stdout))
