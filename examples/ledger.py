#!/usr/bin/env python3
"""Books each payment once in SQLite, and takes up where it left off, at any node.

    TIDEWIRE_API=10.0.0.1:7401,https://relay.example examples/ledger.py books.sqlite

It ends with status 0 only after --no-follow has reached the end of a node that has caught up. It ends with 1 if every
node finds fault with the request, and with 3 if none has served it for --patience. With --gaps, it ends with 4 if the
node may lack payments of some times, which it prints. The next run books any that arrive later.
"""

import argparse
import sqlite3
import sys

import sponsored
import tidewire

# On a network with an owner: a transaction's version, and its payload without the payer's signature and the sponsor's tail.
WITH_AN_OWNER, TERMS_AND_PAYER = 2, "substr(payload, 1, length(payload) - 240)"

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("books")
parser.add_argument("--from", dest="start", help="where new books start: now, or milliseconds since 1970")
parser.add_argument("--no-follow", dest="follow", action="store_false", help="stop at the end of what the node holds")
parser.add_argument("--gaps", action="store_true", help="with --no-follow, also stop at a node that has gaps")
parser.add_argument("--sponsored", action="store_true", help="the payments are those of crates/payments, on a network without an owner")
parser.add_argument("--patience", type=float, default=30, metavar="SECONDS")
flags = parser.parse_args()

# A report or a backup may keep the books locked for a long time.
books = sqlite3.connect(flags.books, timeout=7 * 86_400)
# The key is the payment and not the transaction's ID, since a wallet may have wrapped it twice.
books.execute("CREATE TABLE IF NOT EXISTS payments (payload BLOB PRIMARY KEY, id TEXT)")
books.execute("CREATE TABLE IF NOT EXISTS place (one INTEGER PRIMARY KEY, cursor TEXT)")
(cursor,) = books.execute("SELECT cursor FROM place").fetchone() or [None]


def book(transactions: list[tidewire.Transaction]) -> list[tidewire.Transaction]:
    """Returns those that are new."""
    if transactions and transactions[0].raw[0] == WITH_AN_OWNER:
        return book_by_terms(transactions)
    if flags.sponsored:
        return sponsored.book(books, transactions)
    insert = "INSERT OR IGNORE INTO payments VALUES (?, ?)"
    return [it for it in transactions if books.execute(insert, [it.payload, it.id]).rowcount]


def book_by_terms(transactions: list[tidewire.Transaction]) -> list[tidewire.Transaction]:
    """A payment that is signed again, as after a void, keeps only its terms and its payer. A revocation has neither."""
    books.execute(f"CREATE INDEX IF NOT EXISTS by_terms ON payments ({TERMS_AND_PAYER})")
    insert = f"INSERT INTO payments SELECT ?, ? WHERE NOT EXISTS (SELECT 1 FROM payments WHERE {TERMS_AND_PAYER} = ?)"
    keyed = ((it, it.terms + it.payer) for it in transactions if it.terms is not None and it.payer)
    return [it for it, key in keyed if books.execute(insert, [it.payload, it.id, key]).rowcount]


nodes = tidewire.nodes_from_environment()
follower = tidewire.Follower(
    nodes, after=cursor, start=flags.start, follow=flags.follow, gaps=flags.gaps, patience=flags.patience
)
try:
    for page in follower:
        # The payments and the cursor are saved together or not at all.
        with books:
            new = book(page.transactions)
            books.execute("REPLACE INTO place VALUES (1, ?)", [page.cursor])
        print(*(f"{it.id} {it.payload!r}\n" for it in new), sep="", end="", flush=True)
except tidewire.TidewireError as error:
    print(error, file=sys.stderr)
    sys.exit(1 if isinstance(error, tidewire.Rejected) else 3)
for gap in follower.gaps:
    print(f"the books may lack payments created from {gap.from_ms} to {gap.to_ms or 'now'}", file=sys.stderr)
sys.exit(4 if follower.gaps else 0)
