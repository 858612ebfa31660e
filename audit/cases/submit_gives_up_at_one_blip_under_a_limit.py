"""T274: Under a customer's limit, `submit` gives up its whole input at the first failed request, once it has run for longer than its patience.

Its node is 0.1 s away and restarts once, in a fraction of the patience. Payments got through until just before.
In the control the same restart comes before the run is as old as the patience.
"""

import subprocess
import sys
import time

from customers import customers_file, token
from harness import BINARY, CONTROL, ROOT, Gateway, Node, say, spawn

PATIENCE_S, LINES = 6, 700

node = Node("node", "--customers-file", customers_file(payroll="transactions-per-second = 50")).start()
far = Gateway(node, lambda _: time.sleep(0.1))
(ROOT / "token").write_text(token("payroll"))
(ROOT / "wages").write_text("".join(f"wages {it}\n" for it in range(LINES)))
flags = ["--api", far.api, "--api-token-file", ROOT / "token", "--patience", f"{PATIENCE_S}s", "--quiet"]
with (ROOT / "out").open("w") as out:
    submit = spawn(BINARY, "submit", "-f", "lines", ROOT / "wages", *flags, stdout=out, stderr=subprocess.PIPE)
time.sleep(2 if CONTROL else PATIENCE_S + 2)
killed_at = time.time()
node.kill()
time.sleep(0.5)
node.start()
errors = submit.communicate(timeout=60)[1].decode().splitlines()
paid = sum(len(it) == 80 for it in (ROOT / "out").read_text().split())
say(f"status {submit.returncode} within {time.time() - killed_at:.1f} s of the kill; {paid} of {LINES} paid", errors[:1])
sys.exit(0 if paid == LINES else 1)
