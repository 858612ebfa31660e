"""W705. A node has no room for another void. It must then not accept a revocation, unless it puts that in force."""

import subprocess
import sys

from harness import BINARY, ROOT, Node, need, say
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire

node = Node("node", "--owner", OWNER).start()
leaked, large = Sponsor("leaked").start(node.api), tidewire("sponsor", "init", ROOT / "large")
for _ in range(17):
    tidewire("grant", "--owner-key", OWNER_KEY, "--sponsor", large, "--rate", "1GB")
revocations = tidewire("revoke", "--owner-key", OWNER_KEY, "--sponsor", large, "--print-for", "now").split()
# Two of its grants may share an account.
by_account = {it[20:24]: bytes.fromhex(it) for it in revocations}
node.accept(list(by_account.values())[:1024])
need(len(node.status()["owner"]["voids"]) == 1024)

payment = leaked.one_payment()
command = [BINARY, "revoke", f"--owner-key={OWNER_KEY}", "--sponsor", leaked.key, "--api", node.api, "--patience=0s"]
status = subprocess.run(command, check=False).returncode
code = node.submit(payment)
say(f"`revoke` exits with {status}, and the sponsor's next payment gets `{code}`")
sys.exit(status == 0 and code != "void")
