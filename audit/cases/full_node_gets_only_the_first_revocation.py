"""H702. A sponsor has two accounts, and has filled the pool. `revoke` gets no OK, and must still make both void."""

import subprocess
import sys

from harness import BINARY, Node, need, now, say, until
from sponsoring import OWNER, OWNER_KEY, Sponsor, draft

node = Node("node", "--owner", OWNER, "--max-pool-size", "64MiB").start()
leaked = Sponsor("leaked", rate="30MB").start(node.api)


def is_full() -> bool:
    node.batch(leaked.endorse([draft(now() + 300, 60_000) for _ in range(2)]))
    return "largest size" in str(node.status().get("busy"))


need(until(is_full, 120, 0))
command = [BINARY, "revoke", f"--owner-key={OWNER_KEY}", "--sponsor", leaked.key, "--api", node.api, "--patience=0s"]
need(subprocess.run(command, check=False).returncode == 3, "the full node has confirmed a revocation")
are_void = until(lambda: len(node.status()["owner"]["voids"]) == 2, 3)
say("both accounts are void" if are_void else "the thief still has an account")
sys.exit(not are_void)
