"""W1214: A healthy node of a network under a steady load is started afresh as the runbook says. It has never had a client, and its peer
holds all that it does. The oldest of what it imports expire before a comparison covers them, and become dead letters, which the runbook
has the operator hand back to be paid again.

In the control it is only restarted.
"""

import shutil
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, Node, id_of, make, need, say, until

FLAGS = ["--ttl", "30s", "--max-clock-error", "2s"]
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer).start()
need(until(node.is_ready))
accepted: set[str] = set()


def load() -> None:
    while True:
        accepted.update(map(id_of, peer.accepted([make() for _ in range(20)])))
        time.sleep(0.05)


threading.Thread(target=load, daemon=True).start()
time.sleep(36)
need(node.stop() == 0 and node.has_handed_over(), "the peer does not hold all")
aside = node.folder / "pool.1"
if not CONTROL:
    node.pool.rename(aside)
node.start()
need(until(lambda: subprocess.run([BINARY, "peers", "--api", node.api], capture_output=True, check=False).returncode == 0, 60, 0.2))
if not CONTROL:
    need(subprocess.run([BINARY, "import", aside, "--api", node.api], check=False).returncode == 0, "the import failed")
    shutil.rmtree(aside)
time.sleep(38)
letters = subprocess.check_output([BINARY, "dead-letters", "--data-dir", node.folder], text=True).split()
say(len(letters), "dead letters, of which the peer had itself accepted", len(accepted.intersection(letters)))
sys.exit(int(bool(letters)))
