"""W1272: A node holds 40,000 payments that no peer has, and its newest segment is shortened. It is started with a
new `ttl`, and refuses. The setting is put back, as the runbook says. The refused start has used up the signs of the
damage, so the node gives 404 for thousands of accepted payments.

In the control there is no refused start.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say

node = Node("node").start()
payments = [it for _ in range(40) for it in node.accept([make(size=100) for _ in range(1000)])]
time.sleep(1)
need(node.stop() == 0)
with node.open_segment_with(payments[10_000]) as file:
    file.seek(0)
    file.truncate(file.read().index(payments[10_000]))
if not CONTROL:
    command = [BINARY, "node", "--data-dir", node.folder, "--api", node.api, "--ttl", "3h"]
    need(subprocess.run(command, capture_output=True, check=False).returncode == 1)
node.start()
time.sleep(2)
denied = sum(node.get(it) == 404 for it in payments[10_000::300])
say(f"of 100 that damage has taken, it denies {denied}")
sys.exit(int(denied > 0))
