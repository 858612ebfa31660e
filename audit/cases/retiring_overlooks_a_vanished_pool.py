"""W369: A node has come up without its pool's volume, and has left `pool-has-vanished`. `verify` calls the folder sound, and the runbook's
retirement says "Complete" with status 0 and no warning. The machine is given up with the only copy of an accepted payment.

In the control the volume is there.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, make, say

node, successor = Node("node").start(), Node("successor").start()
node.pay(payment := make())
node.stop()
if not CONTROL:
    node.pool.rename(ROOT / "unmounted")
    node.pool.mkdir()
node.start().stop()
say("marked:", (node.folder / "pool-has-vanished").exists())
for words in ["verify", "--data-dir", str(node.folder)], ["import", str(node.folder), "--api", successor.api]:
    done = subprocess.run([BINARY, *words], capture_output=True, text=True, check=False)
    say(f"{words[0]} exits with {done.returncode}: {(done.stdout + done.stderr).strip()}")
say("the successor answers", answer := successor.get(payment))
sys.exit(int(done.returncode == 0 and answer != 200))
