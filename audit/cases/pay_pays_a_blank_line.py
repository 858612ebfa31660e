"""W1781: `echo "$terms" | tidewire pay`, with a variable that is not set, pays a line end and exits with 0. In the control it is set."""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, need, say
from sponsoring import OWNER, TOKEN, Sponsor, tidewire

tidewire("key", "new", ROOT / "payer.key")
(ROOT / "token").write_text(TOKEN)
node = Node("node", "--owner", OWNER).start()
sponsor = Sponsor("bank").start(node.api)
who = [f"--payer-key={ROOT}/payer.key", f"--owner={OWNER}", f"--sponsor-token-file={ROOT}/token"]
command = [BINARY, "pay", *who, "--sponsor", sponsor.address, "--api", node.api]
done = subprocess.run(command, input="1: rent\n" if CONTROL else "\n", text=True, timeout=60, check=False)
say(f"its status is {done.returncode}, and the node holds {node.status()['transactions']}")
need(not CONTROL or done.returncode == 0)
sys.exit(0 if CONTROL or (done.returncode, node.status()["transactions"]) == (1, 0) else 1)
