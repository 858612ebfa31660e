"""L1250: One node of two has filed a dead letter, and cannot start any more. The runbook
says: wait until all has expired, "import it once more with `--dead-letters FILE`, and remove it if the status is
3". The successor has no other peer to confirm its clock. So the import writes no FILE, says no word of the letters, and
exits with 3 all the same. The letter goes with the folder.

In the control the successor has another peer.
"""

import shutil
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, isolate, make, need, reboot_machine, say, until

isolate()
FLAGS = ["--ttl", "8s", "--max-clock-error", "2s", "--no-discovery"]
successor = Node("successor", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, successor).start()
need(until(node.is_ready))
successor.stop()
ids = [node.pay(make())]
need(until(lambda: node.status()["dead_letters"] == 1), "it was not filed")
ids.append(node.pay(make()))
node.kill()
(node.pool / "format").write_bytes(bytes(16))
node.launch()
need(node.process.wait() != 0, "the node starts")
successor.start()
reboot_machine()  # The folder is of another boot than the command, as on another machine.
time.sleep(18)
if CONTROL:
    need(until(Node("other", *FLAGS, successor).start().is_ready))

copy = ROOT / "returned"
command = [BINARY, "import", node.folder, "--api", successor.api, "--dead-letters", copy]
say("the import ends with", status := subprocess.run(command, check=False).returncode)
if status not in (0, 3):
    sys.exit(0)
shutil.rmtree(node.folder)
saved = copy.read_text() if copy.exists() else ""
say(lost := sum(id not in saved for id in ids), "of 2 undelivered payments are nowhere any more")
sys.exit(int(lost > 0))
