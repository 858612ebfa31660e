"""L88: OP12, OP9: `tidewire import` pours a pool into a node with other network settings, and exits with 0, on which the pool is removed.

The pool's label says `kestrel` and two hours. One node has another network's name, and one a `ttl` of 10 s. With --control neither differs.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say

broken = 0
for name, flags in (("network", ["--network", "staging"]), ("ttl", ["--ttl", "10s", "--max-clock-error", "2s"])):
    source, node = Node("source").start(), Node(name, *([] if CONTROL else flags)).start()
    payments = source.accept([make() for _ in range(20)])
    need(source.stop() == 0)
    imported = subprocess.run([BINARY, "import", source.folder, "--api", node.api], capture_output=True, text=True, check=False)
    time.sleep(15 if name == "ttl" else 0)
    held = [node.get(it) for it in payments].count(200)
    say(f"{name}: status {imported.returncode}, {(imported.stderr + imported.stdout).strip()!r}; the node now holds {held} of 20")
    if imported.returncode == 0:
        broken += held < 20 if name == "ttl" or CONTROL else held > 0
print(f"imports under other settings that said that the pool may be removed: {broken} of 2")
sys.exit(1 if broken else 0)
