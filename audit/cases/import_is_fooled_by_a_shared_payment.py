"""L100: a network is being renamed node by node, as the runbook says, so both halves hold its earlier payments. A renamed node is
retired into one of the other half, which runs 16d6c9c3. The import exits with 0, and its new payments never reach its own network.

In the control that node runs the same release.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, need, say, until

earlier: str = os.environ["TIDEWIRE_0_2_0"]
other = Node("other", listens=True, program=BINARY if CONTROL else earlier).start()
node = Node("node").start(other)
shared: str = other.pay(make())
need(until(lambda: node.holds(shared)))
node.stop()
subprocess.run([BINARY, "adopt", "--data-dir", node.folder, "--network", "renamed"], check=True)
payments: list[bytes] = node.start("--network", "renamed", other).accept([make() for _ in range(100)])
node.stop()
status: int = subprocess.run([BINARY, "import", node.folder, "--api", other.api], check=False).returncode
say(f"status {status}; the other network holds a payment of this one: {other.holds_on_disk(payments[0])}")
sys.exit(int(status == 0))
