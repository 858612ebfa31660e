"""T281: `secret` is overwritten with zeros. `verify` calls the folder sound, and the start neither reports nor mends it.
So the node has become another to its peers, and nobody is told.

In the control `network` is zeroed.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, say

node = Node("node").start()
node.pay(make())
node.stop()
file = node.folder / ("network" if CONTROL else "secret")
file.write_bytes(bytes(len(sound := file.read_bytes())))
status: int = subprocess.run([BINARY, "verify", "--data-dir", node.folder], check=False).returncode
node.start().stop()
say(f"verify: {status}; logged: {'damaged' in node.log.read_text()}; mended: {file.read_bytes() == sound}")
sys.exit(int(status != 3 or "damaged" not in node.log.read_text() or file.read_bytes() != sound))
