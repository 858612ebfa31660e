"""T225: A node among healthy peers, with right clocks, is started afresh as the runbook says, after a reboot. The import exits with 1.

In the control the node is down as long, without a reboot.
"""

import sys
import time

from harness import CONTROL, Node, isolate, make, need, reboot_machine, say, until
from importing import run_import

isolate()
FLAGS: list[str] = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"]
peers = [Node("peer", *FLAGS, listens=True) for _ in range(3)]
for peer in peers:
    peer.start(*[it for it in peers if it is not peer])
node = Node("node", *FLAGS, *peers).start()
need(until(node.is_ready))
for _ in range(100):
    node.pay(make())
    time.sleep(0.2)
node.stop()
time.sleep(10)
if not CONTROL:
    reboot_machine()
aside = node.pool.rename(node.folder / "pool.1")
status = run_import(aside, node.start())[0]
say("the import exits with", status)
if status:
    time.sleep(15)
    say("15 s later:", run_import(aside, node)[0])
sys.exit(1 if status else 0)
