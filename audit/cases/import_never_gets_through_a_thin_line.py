"""N142: A node is retired over a sound line of 512 kbit/s (real TCP, `tc tbf`). The import has six batches of 512 KiB under way, and gives
each 30 s however steadily its bytes flow. It says that the node does not answer, and so does every later run.

The line needs about 70 s. In the control the pool is an eighth as large. $KBIT sets another rate: 1000 fails too.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, isolate, make, run, say

isolate()
source, successor = Node("source").start(), Node("successor").start()
paid = source.accept([make(size=600) for _ in range(800 if CONTROL else 6400)])
source.stop()
run("ip link set lo mtu 1500")
run(f"tc qdisc add dev lo root tbf rate {os.environ.get('KBIT', '512')}kbit burst 8kb latency 200ms")
began = time.time()
done = subprocess.run([BINARY, "import", source.folder, "--api", successor.api], capture_output=True, text=True, check=False)
run("tc qdisc del dev lo root")
say(f"status {done.returncode} after {time.time() - began:.0f} s: {(done.stdout + done.stderr).strip()}")
say(f"the successor holds {successor.status()['transactions']} of {len(paid)}")
sys.exit(int(done.returncode != 0))
