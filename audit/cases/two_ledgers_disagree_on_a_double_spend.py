"""W240: Given a double spend, two copies of `ledger.py --sponsored` book different payees, and say nothing.

Alice signs each of ten serial numbers for three shops, and twice for the first. Two nodes with no link get those in opposite
orders, and each ledger runs after every quarter. A third has books from before there were conflicts, with the last quarter
in them. All must report the conflicts, and end with the same books. $LEDGER is another ledger.py.
"""

import contextlib
import os
import pathlib
import sqlite3
import subprocess
import sys

from harness import BINARY, ROOT, Node, id_of, need, say

NODE, WALLET = (pathlib.Path(BINARY).with_name(f"payments-{it}") for it in ["node", "wallet"])
LEDGER = os.environ.get("LEDGER", "examples/ledger.py")


def wallet(*words: object) -> bytes:
    return subprocess.run([WALLET, *map(str, words)], capture_output=True, check=True).stdout


def run_ledger(name: str, node: Node) -> str:
    command = [sys.executable, LEDGER, str(ROOT / name), "--no-follow", "--sponsored"]
    ledger = subprocess.run(command, env={**os.environ, "TIDEWIRE_API": node.api}, capture_output=True, text=True, check=False)
    need(ledger.returncode == 0, ledger.stderr)
    return ledger.stderr


def rows(name: str, table: str) -> list[str]:
    with contextlib.suppress(sqlite3.OperationalError):
        return [id for (id,) in sqlite3.connect(ROOT / name).execute(f"SELECT id FROM {table} ORDER BY id")]
    return []


keys = {name: wallet("new-key", ROOT / name).decode().strip() for name in ["bank", "alice", "a", "b", "c"]}
(ROOT / "sponsors").write_text(keys["bank"])
nodes = [Node("node", program=NODE).start("--rule-file", ROOT / "sponsors") for _ in range(2)]
pay = ["pay", "--key", ROOT / "alice", "--amount", 5, "--sponsor-key", ROOT / "bank"]
quarters = [[wallet(*pay, "--to", keys[shop], "--serial", serial) for serial in range(10)] for shop in "abac"]

with sqlite3.connect(ROOT / "earlier") as earlier:
    earlier.execute("CREATE TABLE payments (payload BLOB PRIMARY KEY, id TEXT)")
    earlier.execute("CREATE TABLE place (one INTEGER PRIMARY KEY, cursor TEXT)")
    earlier.executemany("INSERT INTO payments VALUES (?, ?)", [(it[10:], id_of(it)) for it in quarters[-1]])
reports = dict.fromkeys(["forwards", "backwards", "earlier"], "")
for name, node, order in [("forwards", nodes[0], quarters), ("backwards", nodes[1], quarters[::-1])]:
    for quarter in order:
        node.accept(quarter)
        reports[name] += run_ledger(name, node)
reports["earlier"] = run_ledger("earlier", nodes[0])

expected = sorted(map(id_of, quarters[0])), sorted(map(id_of, quarters[1] + quarters[3]))
verdicts = []
for name, report in reports.items():
    is_right, count = (rows(name, "payments"), rows(name, "conflicts")) == expected, report.count("CONFLICT")
    say(f"{name}: the books are as expected: {is_right}; {count} conflicts were reported")
    verdicts.append(is_right and count >= 20)
sys.exit(not all(verdicts))
