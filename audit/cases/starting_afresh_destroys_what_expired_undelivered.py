"""L1201: A node accepts payments while its peer is down, and is then down itself until they have expired. It is started afresh as
the runbook says (which is also its remedy for a node that will not start). The import says "Complete", and the old pool is removed.
The payments have reached nobody, and must be dead letters. Their bytes are gone.

In the control the node is simply started again. It is also fine if the import fails, so that the old pool stays.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS = ["--ttl", "12s", "--max-clock-error", "2s"]
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer).start()
need(until(node.is_ready))
peer.stop()
ids = list(map(node.pay, [parent := make(), make([parent]), make()]))
need(node.stop() == 0)
time.sleep(18)
peer.start()

aside = node.folder / "pool.1"
if not CONTROL:
    node.pool.rename(aside)
need(until(node.start().is_ready))
if not CONTROL:
    status = subprocess.run([BINARY, "import", aside, "--api", node.api], check=False).returncode
    say("the import ends with", status)
    if status != 0:
        sys.exit(0)
    shutil.rmtree(aside)

letters = lambda: subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split()
until(lambda: set(ids) <= set(letters()), 15, 0.5)
say(len(set(ids) & set(letters())), "of 3 are dead letters;", [it for it in node.log.read_text().splitlines() if "no sign" in it])
sys.exit(int(not set(ids) <= set(letters())))
