"""T244: At 20 reads a second, `tidewire lookup` gives up after its first 1,000 IDs, before the time that the node has named.

The packages wait for that time. The control's limit is 100.
"""

import subprocess
import sys

from customers import call, customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, framed, id_of, make, need, say

node = Node("node", "--customers-file", customers_file(acme=f"reads-per-second = {100 if CONTROL else 20}")).start()
payments = [make() for _ in range(1500)]
need(all(call(node, "acme", "/v1/batches", framed(it))[0] == 200 for it in (payments[:750], payments[750:])))
(ROOT / "token").write_text(token("acme"))
command = [BINARY, "lookup", "--api", node.api, "--api-token-file", str(ROOT / "token")]
run = subprocess.run(command, input="\n".join(map(id_of, payments)), capture_output=True, check=False, text=True)
say(f"status {run.returncode}, {run.stdout.count('held')} of 1500 answered: {run.stderr[-150:]}")
sys.exit(0 if run.returncode == 0 else 1)
