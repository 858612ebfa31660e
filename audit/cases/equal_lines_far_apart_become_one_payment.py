"""W1403: One run of `submit` gives two equal lines one ID if over 200,000 others lie between them, and their parent is stamped ahead.

The parent's clock is 100 s fast, which is allowed, so all lines inherit its stamp. With --control 1,000 lie between.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, now, say

node = Node("node").start()
parent, began = node.pay(make(created=now() + 100_000)), time.time()
lines = ["Ada pays Ben 10", *map(str, range(1000 if CONTROL else 210_000)), "Ada pays Ben 10"]
command = [BINARY, "submit", "--api", node.api, "--format", "lines", "--parent", parent]
ids = subprocess.check_output(command, input="\n".join(lines), text=True).split()
need(time.time() - began < 95, "it took too long")
say(f"{len(lines)} lines were given {len(set(ids))} IDs, and the node holds {node.status()['transactions'] - 1}")
sys.exit(0 if len(set(ids)) == len(lines) else 1)
