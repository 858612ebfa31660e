"""L1250: A node accepts payments while its peer is down, and is then down itself until they have expired. It is retired as the runbook
says: the import says "Complete", and `pool` is removed. The payments have reached nobody, and no log, counter or file anywhere shows that.

With --filed the node runs until they are dead letters. The import of its whole folder then still says that "PATH may be removed", and the
steps for Kubernetes and for going back remove that folder with the letters in it.

In the control the peer is up when they are accepted. It is also fine if the import fails, so that the folder stays.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS, IS_FILED = ["--ttl", "12s", "--max-clock-error", "2s"], "--filed" in sys.argv
successor = Node("successor", *FLAGS, listens=True).start()
other = Node("other", *FLAGS, "--no-discovery", successor).start()
node = Node("node", *FLAGS, "--no-discovery", successor).start()
need(until(node.is_ready))
if not CONTROL:
    [it.stop() for it in (other, successor)]
ids = list(map(node.pay, [parent := make(), make([parent]), make()]))
delivered = set(ids) if CONTROL and until(lambda: all(map(successor.holds, ids))) else set()
if not IS_FILED:
    need(node.stop() == 0)
time.sleep(18)
if IS_FILED:
    need(until(lambda: node.status()["dead_letters"] == 3 - len(delivered)), "they were not filed")
    need(node.stop() == 0)
if not CONTROL:
    [it.start() for it in (successor, other)]
need(until(successor.is_ready))

status = subprocess.run([BINARY, "import", node.folder, "--api", successor.api], check=False).returncode
say("the import ends with", status)
if status != 0:
    sys.exit(int(CONTROL))
shutil.rmtree(node.folder if IS_FILED else node.pool)


def letters() -> set[str]:
    listings = [[BINARY, "dead-letters", "--data-dir", it.folder] for it in (node, successor)]
    return {id for it in listings for id in subprocess.run(it, capture_output=True, text=True, check=False).stdout.split()}


until(lambda: set(ids) <= delivered | letters(), 10, 0.5)
lost = set(ids) - delivered - letters()
say(len(lost), "of 3 have reached nobody and are no dead letters; the successor counts", successor.status()["dead_letters"])
sys.exit(int(bool(lost)))
