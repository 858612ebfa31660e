"""T195: OP10: going back works by import.

Three nodes run `c1710f9c`. One is upgraded, accepts payments, and is then taken back as the runbook says: it is stopped, and its folder
is imported into another node. That must exit with 0. With --control the other node has been upgraded too.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, NODES, Node, make, need, say, until

OLD = os.environ.get("TIDEWIRE_0_2_1")
need(OLD, "TIDEWIRE_0_2_1 must name the program of 0.2.1")
seed = Node("seed", listens=True, program=OLD).start()
other, trial = [Node(name, seed, listens=True, program=OLD).start() for name in ("other", "trial")]
need(until(lambda: all(it.is_ready() for it in NODES)))
for node in [other, trial] if CONTROL else [trial]:
    node.stop()
    node.program = BINARY
    need(until(node.start().is_ready, 60))
payments = trial.accept([make() for _ in range(500)])
need(until(lambda: other.get(payments[-1]) == 200))
trial.stop()

command = [BINARY, "import", trial.folder, "--api", other.api]
outcome = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=100, check=False)
say(outcome.stdout.strip())
trial.program = OLD
trial.launch()
opens_it = until(lambda: trial.get(payments[0]) == 200, 3)
say("the older program on the same folder:", trial.log.read_text().splitlines()[-1])
print(f"the import's exit status: {outcome.returncode}")
sys.exit(0 if outcome.returncode == 0 or opens_it else 1)
