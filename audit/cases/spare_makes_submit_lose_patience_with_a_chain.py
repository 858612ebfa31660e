"""T297: `submit --whole` gives up most of a chain that its node takes at a steady rate, if it also knows a spare. No fault is needed.

A chain at a limit keeps to its node. That ends the round early, and so skips the renewal of the patience.
In the control `submit` knows only the first node. With --defaults the patience is the usual 30 s.
"""

import subprocess
import sys

from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

rate, patience = (5, 30) if "--defaults" in sys.argv else (30, 4)
flags = ["--no-discovery", "--customers-file", customers_file(payer=f"transactions-per-second = {rate}")]
first = Node("first", *flags, listens=True).start()
spare = Node("spare", first, *flags).start()
need(until(lambda: first.is_ready() and spare.is_ready()))
chain: list[bytes] = []
for _ in range(300):
    chain.append(make(chain[-1:], payload=40))
(ROOT / "token").write_text(token("payer"))
(ROOT / "chain").write_text("".join(f"{it.hex()}\n" for it in chain))
apis = first.api if CONTROL else f"{first.api},{spare.api}"
command = [BINARY, "submit", "--whole", "-f", "hex", f"--api={apis}", f"--api-token-file={ROOT}/token"]
done = subprocess.run([*command, f"--patience={patience}s", ROOT / "chain"], capture_output=True, text=True, check=False)
accepted = sum(len(it) == 80 for it in done.stdout.split())
say(f"status {done.returncode}; {accepted} of {len(chain)} links were accepted")
say(next((it for it in done.stderr.splitlines() if it.startswith("error")), "no error"))
sys.exit(0 if accepted == len(chain) else 1)
