"""H27: A stop saves one small file after another, with two syncs each, so on a slow disk it takes longer than 5 s.

With --control the syncs stay fast.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say

node, switch = Node("node"), ROOT / "slow"
node.environment.update(LD_PRELOAD=compile_library("slow_syncs"), SLOW_SYNCS=str(switch))
need(node.start().submit(make()) == "accepted")
time.sleep(2)
if not CONTROL:
    switch.touch()
began = time.time()
status = node.stop()
say(f"it stopped with status {status} after {time.time() - began:.1f} s")
sys.exit(status != 0 or time.time() - began > 5)
