"""L82: with `synced` and the last record both damaged, a start cuts off an accepted payment as a torn write, and counts no damage.

In the control `synced` is intact.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, say

node = Node("node").start()
paid = node.accept([make() for _ in range(5)])
node.kill()
node.damage(paid[-1])
if not CONTROL:
    (node.pool / "synced").write_bytes(bytes(16))
checked = subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True, text=True, check=False)
damage_found = node.start().status()["damage_found"]
say(f"damage found by the start: {damage_found}; verify: {checked.stdout}")
sys.exit(0 if damage_found == 1 and "harmless" not in checked.stdout and all(map(node.holds, paid[:-1])) else 1)
