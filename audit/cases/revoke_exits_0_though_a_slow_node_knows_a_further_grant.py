"""W1263: the register is from before a renewal, and the node has seen the newer grant used. Its status takes 2.5 s to come.

`revoke --sponsor` passes over that check without a word, and exits with 0. The leaked key goes on paying. In the control
the status comes at once, and `revoke` fails and names the grant.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import BINARY, CONTROL, Gateway, Node, need, say
from sponsoring import OWNER, OWNER_KEY, Sponsor, tidewire


def meddle(line: str) -> None:
    time.sleep(2.5 if "/v1/status" in line and not CONTROL else 0)


node, sponsor, register = Node("node", "--owner", OWNER).start(), Sponsor("bank"), Path(f"{OWNER_KEY}.register")
backup = register.read_bytes()
sponsor.grants.write_text(tidewire("grant", "--owner-key", OWNER_KEY, "--sponsor", sponsor.key, "--rate", "100kB"))
register.write_bytes(backup)
node.pay(sponsor.start(node.api).one_payment())

command = [BINARY, "revoke", "--owner-key", str(OWNER_KEY), "--sponsor", sponsor.key, "--api", Gateway(node, meddle).api]
done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
need(node.status()["owner"]["voids"], f"nothing was revoked: {done.stderr}")
answer = node.submit(sponsor.one_payment())
say(f"status {done.returncode}; {done.stdout.strip()!r}; {done.stderr.strip()!r}; the key's next payment is {answer}")
sys.exit(1 if done.returncode == 0 and answer == "accepted" else 0)
