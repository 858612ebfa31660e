"""N142: An import still never gets through a sound line of 256 kbit/s (real TCP, `tc tbf`), though its timeouts are meant for 64.

Six batches of 512 KiB share the line, and the node gives each body 60 s. After two tries the import says that the node stays busy,
with nothing imported, so every later run does the same. In the control the pool is one batch. $KBIT sets another rate.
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
run(f"tc qdisc add dev lo root tbf rate {os.environ.get('KBIT', '256')}kbit burst 8kb latency 200ms")
began = time.time()
# It takes about four minutes, and beyond that a lone node's clock counts as ahead of the folder's.
command = [BINARY, "import", source.folder, "--api", successor.api, "--clock-is-right"]
done = subprocess.run(command, capture_output=True, text=True, check=False)
run("tc qdisc del dev lo root")
say(f"status {done.returncode} after {time.time() - began:.0f} s: {(done.stdout + done.stderr).strip()}")
say(f"the successor holds {successor.status()['transactions']} of {len(paid)}")
sys.exit(int(done.returncode != 0))
