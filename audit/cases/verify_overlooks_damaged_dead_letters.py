"""W1253: One bit of a stopped node's dead letters is flipped. That is the only copy of an accepted payment, and `tidewire dead-letters`
calls it damaged. `verify` must find all damage in the folder, and says "Sound".

In the control no bit is flipped.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, need, say, until

node = Node("node", "--ttl", "5s", "--max-clock-error", "1s", listens=True).start()
node.pay(make())
need(until(lambda: node.status()["dead_letters"] == 1, 40), "it was not filed")
need(node.stop() == 0)
(file,) = node.folder.glob("*.dead-letters")
if not CONTROL:
    file.write_bytes(file.read_bytes()[:-1] + bytes([file.read_bytes()[-1] ^ 1]))
listing, verdict = (subprocess.run([BINARY, it, "--data-dir", node.folder], check=False).returncode for it in ("dead-letters", "verify"))
say("`dead-letters` ends with", listing, "and `verify` with", verdict)
sys.exit(int(verdict != (0 if CONTROL else 3)))
