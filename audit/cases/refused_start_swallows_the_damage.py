"""W1272: A stopped node's last record is damaged, and `verify` says so. The node is started with a new `ttl`,
and refuses. The setting is put back, as the runbook says. The refused start has cut the damage away: `verify` says
"Sound", and the running node neither logs nor counts it, so `TidewireDamage` never fires.

In the control there is no refused start.
"""

import re
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say


def status_of(*words: str) -> int:
    return subprocess.run([BINARY, *words, "--data-dir", node.folder], capture_output=True, check=False).returncode


node = Node("node").start()
payments = node.accept([make() for _ in range(300)])
node.stop()
node.damage(payments[-1])
need(status_of("verify") == 3)
need(CONTROL or status_of("node", "--api", node.api, "--ttl", "3h") == 1)
verdict = status_of("verify")
node.start()
time.sleep(3)
counted = float(re.findall(r"(?m)^tidewire_pool_damage_total (\S+)", node.ask("/metrics")[1].decode())[0])
say(f"verify: {verdict}; damage counted: {counted:.0f}; GET: {node.get(payments[-1])}")
sys.exit(int(counted == 0))
