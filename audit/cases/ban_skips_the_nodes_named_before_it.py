"""W308: `tidewire peers --api A ban X --api B` exits with 0, and bans only at B.

In the control both flags follow `ban`.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, say

nodes = [Node("node").start() for _ in range(2)]
(first, second), ban = (["--api", it.api] for it in nodes), ["ban", "192.0.2.7"]
status = subprocess.run([BINARY, "peers", *(ban + first if CONTROL else first + ban), *second], check=False).returncode
bans = [it.status()["bans"] for it in nodes]
say(f"status {status}, and the nodes have {bans} bans")
sys.exit(1 if status == 0 and bans != [1, 1] else 0)
