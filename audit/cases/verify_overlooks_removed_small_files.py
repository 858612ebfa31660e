"""W291: OP11: `verify` finds all damage in a stopped node's folder.

One small file at a time is removed. Where the next start calls that damage or a loss, `verify` must have exited with 3.
With --control nothing is removed.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

seed = Node("seed", listens=True).start()
node = Node("node", seed).start()
need(until(node.is_ready))
node.pay(make())
subprocess.run([BINARY, "peers", "ban", "192.0.2.1", "--api", node.api], check=True)
node.stop()

missed = []
for names in ["bans.txt"], ["state", "state.tidewire-copy"], ["state.complete"]:
    for name in [] if CONTROL else names:
        (node.folder / name).unlink()
    verdict = subprocess.run([BINARY, "verify", "--data-dir", node.folder], capture_output=True, text=True, check=False)
    node.log.write_text("")
    node.start()
    time.sleep(2)
    node.stop()
    complaints = [it[28:120] for it in node.log.read_text().splitlines() if "damaged" in it or "state is lost" in it]
    say(names, "verify exits with", verdict.returncode, "and the node logs", complaints)
    missed += [names[0]] * bool(complaints and verdict.returncode != 3)

print("damage that verify called sound:", missed)
sys.exit(1 if missed else 0)
