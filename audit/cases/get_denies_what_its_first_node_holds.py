"""W1785: `tidewire get` says "is not held", and exits with 1, of payments that its first node holds and would serve.

It has two nodes, on the two sides of a partition. Its own requests ahead use up the customer's `open-reads` at the first, so
the request whose turn it is gets 429 there, goes on to the second, and takes that one's 404 for the answer.
The control has no limit.
"""

import subprocess
import sys

from harness import BINARY, CONTROL, ROOT, Node, id_of, make, need, say, until

TOKEN, COUNT = "the-token-of-a-ledger", 1000
(customers := ROOT / "customers.toml").write_text(f'[ledger]\ntoken = "{TOKEN}"\n' + ("" if CONTROL else "open-reads = 8\n"))
(token := ROOT / "token").write_text(TOKEN)
holder, beyond = Node("holder", listens=True).start(), Node("beyond", listens=True).start()
peers = [Node("peer", it).start() for it in (holder, beyond)]
need(until(lambda: holder.is_ready() and beyond.is_ready()), "the nodes are not ready")
ids = "".join(f"{id_of(it)}\n" for it in holder.accept([make() for _ in range(COUNT)])).encode()
holder.stop()
need(until(holder.start("--customers-file", customers).is_ready), "the holder is not ready")
followers = [holder.connect() for _ in range(7)]
for it in followers:
    it.sendall(f"GET /v1/admissions?from=now HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {TOKEN}\r\n\r\n".encode())
    need(b" 200 " in it.recv(4096), "a follower was refused")

command = [BINARY, "get", "--api", f"{holder.api},{beyond.api}", "--api-token-file", str(token), "--format", "hex"]
done = subprocess.run(command, input=ids, capture_output=True, timeout=120, check=False)
denied = done.stderr.count(b"is not held")
say(f"status {done.returncode}: {len(done.stdout.splitlines())} of {COUNT} printed, and {denied} said not to be held")
sys.exit(denied > 0)
