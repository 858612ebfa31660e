"""W321: A payment crosses a full node. The trace at the far side names no sender, and draws it as a second origin.

In the control the node in the middle has room.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

middle = Node("middle", "--no-discovery", "--max-pool-size", "1GiB" if CONTROL else "16MiB", listens=True).start()
origin, far = (Node(name, "--no-discovery", middle).start() for name in ("origin", "far"))
need(until(lambda: origin.is_ready() and far.is_ready()))
for size in [60_000] * 7 + [400] * 4:
    origin.accept([make(size=size) for _ in range(50)])
need(until(lambda: far.status()["transactions"] == 550, 60))
time.sleep(3)
payment = origin.pay(make())
need(until(lambda: far.holds(payment)))
subprocess.run([BINARY, "trace", payment, "--api", ",".join(it.api for it in (origin, middle, far))], check=True)
hop = far.json(f"/v1/admin/traces/{payment}")["hop"]
say(hop)
sys.exit(0 if hop["peer_key"] else 1)
