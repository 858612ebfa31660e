"""T284: With `reads-per-second = 1` and any traffic, `ledger.py --no-follow` ends with status 3, though its node has caught up and serves it.

The listing that would show the end is asked for right after a page, gets 429, and is not tried again. In the control the limit is 2.
"""

import os
import sys

from customers import customers_file, token
from harness import CONTROL, ROOT, Node, make, need, say, spawn, until

customers = customers_file(ledger=f"reads-per-second = {2 if CONTROL else 1}")
hub = Node("hub", "--no-discovery", listens=True).start()
node = Node("node", hub, "--no-discovery", "--customers-file", customers).start()
need(until(node.is_ready))
(ROOT / "token").write_text(token("ledger"))
environment = {**os.environ, "TIDEWIRE_API": node.api, "TIDEWIRE_API_TOKEN_FILE": str(ROOT / "token")}
first = hub.pay(make())
need(spawn(node.program, "get", first, "--wait=10s", "--json", env=environment).wait() == 0)
ledger = spawn(sys.executable, "examples/ledger.py", ROOT / "books", "--no-follow", "--patience=10", env=environment)
need(until(lambda: hub.pay(make()) and ledger.poll() is not None, 60, 0.05))
say("status", ledger.returncode)
sys.exit(1 if ledger.returncode else 0)
