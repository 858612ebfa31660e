"""L1250: A node that is cut off accepts a payment, and then the revocation of its grant. The payer is told `void`, and
so pays again through another sponsor. The node is stopped, and is retired after the payment has expired. The import
refuses the folder, and `--dead-letters` hands the void payment back, unmarked, to be paid once more.

In the control the node runs until then, and files no letter for it.
"""

import json
import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node, need, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

FLAGS = ["--owner", OWNER, "--ttl", "12s", "--max-clock-error", "2s"]
successor = Node("successor", *FLAGS, listens=True).start()
other = Node("other", *FLAGS, "--no-discovery", successor).start()
node = Node("node", *FLAGS, "--no-discovery", successor).start()
need(until(node.is_ready))
bank = Sponsor("bank").start(node.api)
bank.one_payment()
for it in (other, successor):
    it.stop()
id = node.pay(payment := bank.one_payment())
time.sleep(2)
tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", bank.key, "--api", node.api)
need(node.submit(payment) == "void")
if not CONTROL:
    need(node.stop() == 0)
time.sleep(20)
node.stop()
for it in (successor, other):
    it.start()
need(until(successor.is_ready))

command, copy = [BINARY, "import", node.folder, "--api", successor.api], ROOT / "returned"
if subprocess.run(command, check=False).returncode != 0:
    need(subprocess.run([*command, "--dead-letters", copy], check=False).returncode == 0)
letters = [json.loads(it) for it in copy.read_text().splitlines()] if copy.exists() else []
say("the void payment among the letters:", found := [it for it in letters if it["id"] == id])
sys.exit(int(bool(found)))
