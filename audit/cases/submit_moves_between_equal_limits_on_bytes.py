"""T1603: Under equal limits on bytes, `submit` sends a chain of ever larger payments to and fro between two nodes.

T276 again: each move spends the allowance on links that the other node has just taken, so a chain that one node takes
in 15 s grows too old. No fault is needed. With --control it knows only the first node.
"""

import subprocess
import sys

from customers import customers_file, token
from delay import Line
from harness import BINARY, CONTROL, ROOT, Node, make, need, say, until

FLAGS = ["--no-discovery", "--max-clock-error", "20s"]

sizes = [100 + it for it in range(1200)]
limit = f"bytes-per-second = {sum(it + 50 for it in sizes) // 15}"
customers = customers_file(submit=limit)
hub = Node("hub", *FLAGS, listens=True).start()
line = Line(lambda: hub.address)
line.delay_s = 0.4
first, spare = (Node("node", it, *FLAGS, "--customers-file", customers).start() for it in (hub, line))
need(until(lambda: first.is_ready() and spare.is_ready()))
apis = [first.api] if CONTROL else [first.api, spare.api]
chain: list[bytes] = []
for size in sizes:
    chain.append(make(chain[-1:], payload=size))
(ROOT / "token").write_text(token("submit"))
command = [BINARY, "submit", "--whole", "-f", "hex", f"--api-token-file={ROOT}/token", *(f"--api={it}" for it in apis)]
text = "".join(f"{it.hex()}\n" for it in chain)
failed = subprocess.run(command, input=text, capture_output=True, text=True, check=False).stdout.count("-")
say("of 1,200 links, so many have failed:", failed)
sys.exit(1 if failed else 0)
