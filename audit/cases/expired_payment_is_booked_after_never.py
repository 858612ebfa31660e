"""W275: docs/developers.md says of `expired`: "If [the ledger] has not booked this transaction, it never will". A ledger that was held up does.

The example ledger has read a payment while a backup locks its books. The payment expires, and the payer finds it in no book. Then the
lock ends. With --pause the ledger is paused instead, and with --control it is not held up. `ttl` is 10 s.
"""

import json
import os
import pathlib
import signal
import sqlite3
import subprocess
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, spawn, until

is_promised = "it never will" in pathlib.Path("docs/developers.md").read_text()
SETTINGS = ["--no-discovery", "--ttl", "10s", "--max-clock-error", "2s"]
seed = Node("seed", *SETTINGS, listens=True).start()
node = Node("node", *SETTINGS, seed).start()
need(until(node.is_ready))
environment = {**os.environ, "TIDEWIRE_API": seed.api, "PYTHONPATH": "clients/python/src"}
ledger = spawn(
    sys.executable,
    "examples/ledger.py",
    ROOT / "books",
    env=environment,
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
)
node.pay(make())
need(ledger.stdout.readline(), "the ledger books nothing")
books = sqlite3.connect(ROOT / "books", isolation_level=None)
time.sleep(1)

if "--pause" in sys.argv:
    ledger.send_signal(signal.SIGSTOP)
elif not CONTROL:
    books.execute("BEGIN IMMEDIATE")
id = node.pay(make(payload=b"Ada pays Ben 10"))
is_booked = lambda: bool(books.execute("SELECT 1 FROM payments WHERE id = ?", [id]).fetchall())
state = lambda: node.json("/v1/lookups", json.dumps({"ids": [id]}).encode())["results"][0]["state"]
need(until(lambda: state() == "expired", 40, 0.2), "it does not expire")
before = is_booked()
books.rollback()
ledger.send_signal(signal.SIGCONT)
after = until(is_booked, 5)
print(f"booked when the node said `expired`: {before}; booked afterwards: {after}")
sys.exit(1 if is_promised and after and not before else 0)
