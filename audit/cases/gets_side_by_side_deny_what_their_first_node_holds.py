"""W2071: Four `tidewire get` of one customer at a time say "is not held" of payments that their first node holds.

One run's group uses up `open-reads` while another asks alone, gets 429, and takes the 404 of a node beyond a partition.
Each run of 0.3.0 takes one read, and stays within the limit. The control has the runs one after another.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say, until

TOKEN, COUNT = "the-token-of-a-ledger", 3000
(customers := ROOT / "customers.toml").write_text(f'[ledger]\ntoken = "{TOKEN}"\nopen-reads = 4\n')
(token := ROOT / "token").write_text(TOKEN)
holder, beyond = Node("holder", listens=True).start(), Node("beyond", listens=True).start()
peers = [Node("peer", it).start() for it in (holder, beyond)]
need(until(lambda: holder.is_ready() and beyond.is_ready()), "the nodes are not ready")
ids = "".join(f"{id_of(it)}\n" for it in holder.accept([make() for _ in range(COUNT)])).encode()
holder.stop()
need(until(holder.start("--customers-file", customers).is_ready), "the holder is not ready")


def denials(_: int) -> int:
    command = [BINARY, "get", "--api", f"{holder.api},{beyond.api}", "--api-token-file", str(token), "--format", "hex"]
    return subprocess.run(command, input=ids, capture_output=True, timeout=120, check=False).stderr.count(b"is not held")


with ThreadPoolExecutor(1 if CONTROL else 4) as runs:
    denied = list(runs.map(denials, range(16)))
say(f"of {COUNT} each, said not to be held:", denied)
sys.exit(any(denied))
