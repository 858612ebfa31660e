"""How `ledger.py --sponsored` books the payments of crates/payments, and settles double spends.

A payer who signs one serial number for different terms has spent it twice. A relay carries both, in any order. The one
with the least ID, and so the earliest stamp, is booked, even if that takes the other's place. The others go to the table
`conflicts`, and are reported. So all ledgers that have read the same payments have the same books.
"""

import sqlite3
import sys

from tidewire import Transaction

# Signatures cover the stamp, so they differ if a payment is signed again. The payer's key and the serial number do not.
PAYER_AND_SERIAL = "substr({0}, -192, 32), substr({0}, 41, 8)"
IS_RIVAL = f"({PAYER_AND_SERIAL.format('payload')}) = ({PAYER_AND_SERIAL.format(':new')})"
SIGNATURES_SIZE = 192


def book(books: sqlite3.Connection, transactions: list[Transaction]) -> list[Transaction]:
    """Returns those whose terms are booked only now. Of rivals among them, that is the last to be booked."""
    books.execute("CREATE TABLE IF NOT EXISTS conflicts (payload BLOB PRIMARY KEY, id TEXT)")
    # The index is not unique, since books that were kept without --sponsored may have a payment twice.
    books.execute(f"CREATE INDEX IF NOT EXISTS once ON payments ({PAYER_AND_SERIAL.format('payload')})")
    books.execute(f"CREATE INDEX IF NOT EXISTS twice ON conflicts ({PAYER_AND_SERIAL.format('payload')})")
    new = {(it.payload[-192:-160], it.payload[40:48]): it for it in transactions if enter(books, it.id, it.payload)}
    return list(new.values())


def enter(books: sqlite3.Connection, id: str, payload: bytes) -> bool:
    """Enters a payment beside all that have its payer and serial number. Returns whether it is booked only now."""
    booked, set_aside = (
        books.execute(f"SELECT id, payload FROM {table} WHERE {IS_RIVAL}", {"new": payload}).fetchall()
        for table in ("payments", "conflicts")
    )
    # The same terms that were signed again are the same payment, which goes by its least ID.
    least: dict[bytes, tuple[str, bytes]] = {}
    for row in sorted([*booked, *set_aside, (id, payload)]):
        least.setdefault(row[1][:-SIGNATURES_SIZE], row)
    winner, *losers = least.values()
    for table, before, after in [("payments", booked, [winner]), ("conflicts", set_aside, losers)]:
        if before != after:
            books.executemany(f"DELETE FROM {table} WHERE payload = ?", [row[1:] for row in before])
            books.executemany(f"INSERT INTO {table} (id, payload) VALUES (?, ?)", after)
    was_booked, was_set_aside = ({row[1][:-SIGNATURES_SIZE] for row in rows} for rows in (booked, set_aside))
    for terms, row in least.items():
        if row != winner and terms not in was_set_aside:
            payer, serial = payload[-192:-160].hex(), int.from_bytes(payload[40:48], "big")
            outcome = f"{winner[0]} is booked, and {row[0]} is {'withdrawn' if terms in was_booked else 'not'}"
            print(f"CONFLICT: payer {payer} has spent serial number {serial} twice. {outcome}", file=sys.stderr)
    return winner[1][:-SIGNATURES_SIZE] not in was_booked
