"""L1255: A folder has a sound payment and a recent revocation, and is imported into a node of 0.3.0 that lacks both,
as for going back. The import sends nothing, since that node "does not know" the void, though the revocation is in
the pool, and would tell it. The import of 0.3.0 brings both.

In the control the successor runs this release.
"""

import os
import subprocess
import sys

from harness import BINARY, CONTROL, Node, need, say
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

need("TIDEWIRE_0_3_0" in os.environ, "TIDEWIRE_0_3_0 must name that release")
node = Node("node", "--owner", OWNER).start()
thief, bank = Sponsor("thief"), Sponsor("bank").start(node.api)
payment = node.pay(bank.one_payment())
tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", thief.key, "--api", node.api)
need(node.stop() == 0)
successor = Node("successor", "--owner", OWNER, program=BINARY if CONTROL else os.environ["TIDEWIRE_0_3_0"]).start()
status = subprocess.run([BINARY, "import", node.folder, "--api", successor.api], check=False).returncode
outcome = (status, successor.get(payment), len(successor.status()["owner"]["voids"]))
say("the import's status, the payment's, and the voids:", outcome)
sys.exit(int(outcome != (0, 200, 1)))
