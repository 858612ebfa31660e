"""W144: a segment that is put back after `adopt` is never checked against the new settings, so the node serves what is invalid.

It holds a child that is 100 s younger than its parent, and the new `ttl` is 90 s. The node must not read the file, and an import must bring
only the valid payments, and say so.
"""

import subprocess
import sys

from harness import BINARY, ROOT, Node, make, need, now, say
from importing import run_import

node = Node("node").start()
parent = make(created=now() - 100_000)
child = make([parent])
others = node.accept([parent, child] + [make() for _ in range(20)])[2:]
node.stop()
segment = node.segments()[0]
segment.rename(ROOT / "away")
adoption = subprocess.run([BINARY, "adopt", "--data-dir", node.folder, "--ttl", "90s"], capture_output=True, check=False)
need(adoption.returncode == 0, adoption)
(ROOT / "away").rename(segment)
is_unread = node.start("--ttl", "90s").status()["transactions"] == 0
status = run_import(segment, node)[0]
held = sum(map(node.holds, others))
say(f"unread: {is_unread}; the import exits with {status}, and brings {held} of {len(others)}; GET of the child: {node.get(child)}")
sys.exit(0 if is_unread and status != 0 and held == len(others) and not node.holds(child) else 1)
