"""T309: `submit` gives up its input, though its node serves at a steady limit, because its spare is down behind a proxy that says 502.

The glance at the spare takes a 502 for a sign of life, so the whole first batch is sent there, and may then never be wrapped anew.
Once that is too old it stays at the head of the queue until the patience ends, and the rest of the input is dropped with it.
In the control the spare is down with no proxy. With --defaults all times are the usual ones, which takes three minutes.
"""

import subprocess
import sys

from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Gateway, Node, free_address, say

rate, error, patience = (5, "2m", "30s") if "--defaults" in sys.argv else (100, "4s", "6s")
customers = customers_file(payer=f"transactions-per-second = {rate}")
node = Node("node", "--customers-file", customers, "--max-clock-error", error).start()
spare = free_address() if CONTROL else Gateway(None, lambda _: (502, b"Bad Gateway")).api
(ROOT / "token").write_text(token("payer"))
(ROOT / "input").write_text("".join(f"payment {it}\n" for it in range(1200)))
command = [BINARY, "submit", "-q", "-f", "lines", f"--api={node.api},{spare}", f"--api-token-file={ROOT}/token"]
done = subprocess.run([*command, "--patience", patience, ROOT / "input"], capture_output=True, text=True, check=False)
paid = sum(len(it) == 80 for it in done.stdout.split())
say(f"status {done.returncode}: {paid} of 1,200 lines paid.", done.stderr.splitlines()[-1:])
sys.exit(0 if paid == 1200 else 1)
