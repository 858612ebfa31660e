"""T279: One of two nodes of 0.2.1 has been upgraded, and is to go back. Its stop leaves the other without a peer, and so
`busy` for any old stamp that it lacks. Every pool older than a `ttl` has expired ones, so the import always fails,
with an error that the runbook does not list. TIDEWIRE_0_2_1 names the old program.

In the control nothing has expired.
"""

import os
import sys
import time

from harness import CONTROL, Node, make, need, until
from importing import run_import

flags = ["--ttl", "1h" if CONTROL else "20s", "--max-clock-error", "2s"]
old = Node("old", *flags, listens=True, program=os.environ["TIDEWIRE_0_2_1"]).start()
node = Node("node", *flags, old, listens=True).start()
need(until(node.is_ready))
ends_at: float = time.time() + 26
while time.time() < ends_at:
    node.accept([make() for _ in range(10)])
    time.sleep(0.05)
node.stop()
sys.exit(int(run_import(node.folder, old)[0] != 0))
