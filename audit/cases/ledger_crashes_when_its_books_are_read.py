"""H84: No fault. Somebody reads the ledger's books for over 5 s, as a report or a backup of large books does, and ledger.py crashes with status 1.

With --control the reading takes 3 s. Run it from the repository's root, or set $LEDGER.
"""

import sqlite3

from harness import *

node = Node("node").start()
files = {"stdout": open(ROOT / "booked", "w"), "stderr": open(ROOT / "errors", "w")}
environment = {**os.environ, "TIDEWIRE_API": node.api}
ledger = spawn(sys.executable, os.environ.get("LEDGER", "examples/ledger.py"), ROOT / "books", env=environment, **files)
booked = lambda: {line[:80] for line in open(ROOT / "booked")}
paid = {node.pay(make()) for _ in range(10)}
need(until(lambda: paid <= booked()))
report = sqlite3.connect(f"file:{ROOT / 'books'}?mode=ro", uri=True).execute("SELECT id FROM payments")
for _ in report:
    paid.add(node.pay(make()))
    time.sleep(0.3 if CONTROL else 0.8)
is_whole = until(lambda: paid <= booked(), 10)
say(f"{len(booked())} of {len(paid)} are booked. Exit status: {ledger.poll()}.", *(ROOT / "errors").read_text().splitlines()[-1:])
sys.exit(not is_whole)
