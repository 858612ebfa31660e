"""T266: `submit --whole` is given a chain of 2000 in any order, at a limit of 50 a second. It gives up most of it. In the control parents come first."""

import random
import subprocess
import sys

from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, make, say

node = Node("node", "--customers-file", customers_file(payer="transactions-per-second = 50")).start()
chain: list[bytes] = []
for _ in range(2000):
    chain.append(make(chain[-1:]))
if not CONTROL:
    random.Random(1).shuffle(chain)
(ROOT / "token").write_text(token("payer"))
command = [BINARY, "submit", "--whole", "-f", "hex", "--api", node.api, "--api-token-file", str(ROOT / "token")]
run = subprocess.run(
    command, input="".join(f"{it.hex()}\n" for it in chain), capture_output=True, text=True, check=False
)
say("status", run.returncode, "with", sum(it != "-" for it in run.stdout.split()), "of 2000 paid")
sys.exit(1 if run.returncode else 0)
