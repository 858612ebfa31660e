"""L89: BR11, OP9: `import` exits with 0, which lets the runbook remove the source, having called payments expired that are seconds old.

A node whose time a peer has confirmed accepts payments while that peer is down, and is stopped. Its machine's clock is then stepped three
hours ahead, and its folder is imported into a new node there that has no seed. With --control the clock stays right.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, until

seed = Node("seed", "--no-discovery", listens=True).start()
source = Node("source", "--no-discovery", seed).start()
need(until(source.is_ready))
time.sleep(3)
seed.stop()
payments = source.accept([make() for _ in range(100)])
source.stop()

successor = Node("successor").set_clock_error(0 if CONTROL else 3 * 3_600_000).start()
command = subprocess.run([BINARY, "import", source.folder, "--api", successor.api], env=successor.environment, timeout=90, check=False)
need(command.returncode == 0 or not CONTROL, "a plain import fails")
if command.returncode == 0:
    shutil.rmtree(source.pool)
successor.stop()

lost = sum(not (source.holds_on_disk(it) or successor.holds_on_disk(it)) for it in payments)
print(f"the import exits with {command.returncode}; of {len(payments)} accepted payments, on no disk: {lost}")
sys.exit(1 if lost else 0)
