"""W325: `watch --from now` starts after a payment has been accepted, and gives that. In the control 0.3 s lie between the two."""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, say

node = Node("node").start()
wrong: int = 0
for number in range(20):
    paid = subprocess.run(
        [BINARY, "submit", "--api", node.api], input=b"payment %d" % number, capture_output=True, check=True
    )
    time.sleep(0.3 * CONTROL)
    seen = subprocess.run(
        [BINARY, "watch", "--api", node.api, "--from", "now", "--no-follow"], capture_output=True, check=True
    )
    wrong += paid.stdout.strip() in seen.stdout
say(f"{wrong} of 20 watchers from now gave a payment that was accepted before they were started")
sys.exit(1 if wrong else 0)
