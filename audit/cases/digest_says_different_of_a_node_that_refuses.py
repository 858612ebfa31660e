"""W1267: `tidewire digest` exits with 1, "they differ", if one node gives no digest, though both hold the same.

During an upgrade one is still of 0.2.1, which refuses the `--gaps` of docs/operating.md. With --control both are new.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, Node, make, need, now, say, until

need(old := os.environ.get("TIDEWIRE_0_2_1"), "TIDEWIRE_0_2_1 is not set")
first = Node("first", listens=True).start()
second = Node("second", first, program=BINARY if CONTROL else old).start()
need(until(lambda: first.is_ready() and second.is_ready()))
payment = first.pay(make())
need(until(lambda: second.get(payment) == 200))
command = [BINARY, "digest", "--api", f"{first.api},{second.api}", "--to", str(now() + 1)]
need(subprocess.run(command, capture_output=True, check=False).returncode == 0, "the nodes differ")
run = subprocess.run([*command, "--gaps"], capture_output=True, text=True, check=False)
say(f"the nodes agree. With --gaps the status is {run.returncode}: {run.stderr.splitlines()[-1]}")
sys.exit(1 if run.returncode == 1 else 0)
