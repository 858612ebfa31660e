"""T190: One customer's sets of keys can take all the room, and then nobody else can follow even two keys, for as long as it likes.

A ledger has 32 workers, each with a shard of the feed for the same 131,072 accounts. Another customer then asks for two keys.
In the control the ledger has 8 workers.
"""

import contextlib
import os
import pathlib
import subprocess
import sys
import time

from customers import call, customers_file, head
from harness import BINARY, CONTROL, ROOT, Node

WORKERS = 8 if CONTROL else 32

programs = pathlib.Path(BINARY).parent
(ROOT / "sponsors").write_bytes(subprocess.check_output([programs / "payments-wallet", "new-key", ROOT / "bank.key"]))
flags = ["--rule-file", ROOT / "sponsors", "--customers-file", customers_file(ledger='scopes = ["read"]', shop="")]
node = Node("node", *flags, program=programs / "payments-node").start()
accounts, streams = os.urandom(4 << 20), []
for worker in range(WORKERS):
    streams.append(node.connect())
    with contextlib.suppress(OSError):
        streams[-1].sendall(
            head("ledger", f"/v1/admissions?heartbeats=true&shard={worker}/{WORKERS}", len(accounts)) + accounts
        )
        streams[-1].recv(12)

answers = []
for _ in range(20):
    answers.append(call(node, "shop", "/v1/admissions/page", os.urandom(64)))
    time.sleep(1)
refusals = [body for status, body in answers if status != 200]
print(*refusals[:1])
print(f"{len(refusals)} of the other customer's {len(answers)} pages for two keys were refused")
sys.exit(len(refusals) > 2)
