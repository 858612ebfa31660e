"""H1219: A node starts while the volume of its folder is full, and has no pledge yet, as at the upgrade from
0.2.1. `pool` has a volume of its own. Every submission gets `busy`. But `/readyz` is 200, `status` says READY and exits
with 0, and `tidewire_busy` is 0. So balancers keep sending clients, and the runbook's upgrade goes on to the next node.

It needs TIDEWIRE_0_2_1. In the control the volume has room.
"""

import atexit
import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, isolate, make, need, run, say, until

isolate()
need("TIDEWIRE_0_2_1" in os.environ, "TIDEWIRE_0_2_1 is not set")
peer = Node("peer", listens=True).start()
node = Node("node", peer, program=os.environ["TIDEWIRE_0_2_1"])
node.folder.mkdir()
run(f"mount -t tmpfs -o size=2m none {node.folder}")
atexit.register(run, f"umount --lazy {node.folder}")
node.pool.mkdir()
run(f"mount -t tmpfs -o size=64m none {node.pool}")
need(until(node.start().is_ready))
node.pay(make())
time.sleep(2)
if not CONTROL:
    subprocess.run(["cp", "/dev/zero", node.folder / "ballast"], capture_output=True, check=False)
node.stop()
node.program = BINARY
until(node.start().is_ready, 10)
rounds = []
for _ in range(10):
    rounds.append((node.submit(make()), node.ask("/readyz")[0], b"\ntidewire_busy 1" in node.ask("/metrics")[1]))
    time.sleep(1)
status = subprocess.run([BINARY, "status", "--api", node.api], capture_output=True, check=False).returncode
say("a submission, /readyz and tidewire_busy:", set(rounds), "; status exits with", status)
sys.exit(int(rounds[-1][:2] == ("busy", 200)))
