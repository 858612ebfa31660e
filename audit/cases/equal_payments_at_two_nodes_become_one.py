"""W530: Two payers give equal payloads to two nodes that have no link. A parent that is stamped ahead gives both one stamp.

Their payments must have two IDs. In the control both use one node.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, now, say

nodes = 2 * [Node("one").start()] if CONTROL else [Node("one").start(), Node("two").start()]
parent = make(created=now() + 60_000)
ids = []
for node in nodes:
    command = [BINARY, "submit", "--api", node.api, "--parent", node.pay(parent)]
    ids.append(subprocess.run(command, input="equal", capture_output=True, text=True, timeout=60, check=True).stdout.strip())
say("IDs:", *ids)
sys.exit(int(ids[0] == ids[1]))
