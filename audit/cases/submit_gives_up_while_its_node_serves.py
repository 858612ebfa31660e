"""T192: `submit --format lines` gives up on most of a file after 30 s, though its node accepts payments every second.

The customer may send 10 payments a second, and the file has 600 lines: a minute's worth. The control has no limit.
"""

import subprocess
import sys
import time

from harness import BINARY, CONTROL, ROOT, Node

TOKEN, COUNT = "the-token-of-a-small-shop", 600
(ROOT / "token").write_text(TOKEN)
(ROOT / "customers").write_text(f'[shop]\ntoken = "{TOKEN}"\n' + ("" if CONTROL else "transactions-per-second = 10\n"))
(ROOT / "payroll").write_text("".join(f"pay employee {number} 100\n" for number in range(COUNT)))
node = Node("node", "--customers-file", ROOT / "customers").start()

began = time.time()
command = [
    BINARY,
    "submit",
    "--api",
    node.api,
    "--api-token-file",
    ROOT / "token",
    "--format",
    "lines",
    ROOT / "payroll",
]
done = subprocess.run(command, capture_output=True, check=False, text=True, timeout=170)
ids = [line for line in done.stdout.splitlines() if len(line) == 80]
print(*done.stderr.splitlines()[-2:], sep="\n")
print(f"{len(ids)} of {COUNT} lines got an ID; status {done.returncode} after {time.time() - began:.0f} s")
sys.exit(0 if len(ids) == COUNT and done.returncode == 0 else 1)
