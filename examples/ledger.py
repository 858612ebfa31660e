#!/usr/bin/env python3
"""Books each payment once in SQLite, and takes up where it left off, at any node. Needs only the standard library.

    TIDEWIRE_API=10.0.0.1:7401,https://relay.example examples/ledger.py books.sqlite [--from now] [--no-follow] [--sponsored]

It ends with status 0 only after --no-follow has reached the end of a node that has caught up. It ends with 1 if every node
finds fault with the request, and with 3 if none has served it for --patience. It warns if payments may have expired unread.

With --sponsored, a payer who signs one serial number for different terms has spent it twice. A relay carries both, in any
order. The one with the least ID, and so the earliest stamp, is booked, even if that takes the other's place. The others go
to the table `conflicts`, and are reported. So all ledgers that have read the same payments have the same books.
"""

import argparse, base64, contextlib, http.client, json, os, pathlib, sqlite3, sys, time
import urllib.error, urllib.parse, urllib.request

NODES = [it if "://" in it else "http://" + it for it in os.environ.get("TIDEWIRE_API", "127.0.0.1:7401").split(",")]
TOKEN_FILE = os.environ.get("TIDEWIRE_API_TOKEN_FILE")
HEADERS = {"Authorization": "Bearer " + pathlib.Path(TOKEN_FILE).read_text().strip()} if TOKEN_FILE else {}
FAILURES = OSError, http.client.HTTPException, ValueError
STARTED_AT = time.monotonic()

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("books")
parser.add_argument("--from", dest="start", help="where new books start: now, or milliseconds since 1970")
parser.add_argument("--no-follow", action="store_true", help="stop at the end of what the node holds")
parser.add_argument("--sponsored", action="store_true", help="the payments are those of crates/payments")
parser.add_argument("--patience", type=float, default=30, metavar="SECONDS")
flags = parser.parse_args()

# A report or a backup may keep the books locked for a long time.
books = sqlite3.connect(flags.books, timeout=7 * 86_400)
# The key is the payment and not the transaction's ID, since a wallet may have wrapped it twice.
books.execute("CREATE TABLE IF NOT EXISTS payments (payload BLOB PRIMARY KEY, id TEXT)")
# Signatures cover the stamp, so they differ if a payment is signed again. The payer's key and the serial number do not.
# The index is not unique, since books that were kept without --sponsored may have a payment twice.
PAYER_AND_SERIAL = "substr({0}, -192, 32), substr({0}, 41, 8)"
IS_RIVAL = f"({PAYER_AND_SERIAL.format('payload')}) = ({PAYER_AND_SERIAL.format(':new')})"
SIGNATURES_SIZE = 192
if flags.sponsored:
    books.execute("CREATE TABLE IF NOT EXISTS conflicts (payload BLOB PRIMARY KEY, id TEXT)")
    books.execute(f"CREATE INDEX IF NOT EXISTS once ON payments ({PAYER_AND_SERIAL.format('payload')})")
    books.execute(f"CREATE INDEX IF NOT EXISTS twice ON conflicts ({PAYER_AND_SERIAL.format('payload')})")
books.execute("CREATE TABLE IF NOT EXISTS place (one INTEGER PRIMARY KEY, cursor TEXT)")


def is_final(error):
    """A node says 503 whenever it has to catch up, and a proxy may say 404 while it has no node, or 429 for a moment."""
    return getattr(error, "code", None) in (400, 401, 403, 405)


def read_page(node, timeout=15, **query):
    encoded = urllib.parse.urlencode({name: value for name, value in query.items() if value})
    request = urllib.request.Request(f"{node}/v1/admissions/page?{encoded}", headers=HEADERS)
    return json.loads(urllib.request.urlopen(request, timeout=timeout).read())


def read_first_page(node):
    """`now` is when the ledger was started, however late a node answers."""
    if flags.start != "now":
        return read_page(node, bodies="true", **{"from": flags.start})
    while True:
        # The request may be on its way for a while too. To start too early only repeats.
        ago = (asked_at := time.monotonic()) - STARTED_AT
        margin = min(ago, 15) if ago >= 0.5 else 0
        page = read_page(node, bodies="true", **{"from": f"now-{int(1000 * (ago + margin))}"})
        if time.monotonic() - asked_at <= max(margin, 0.5):
            return page


def lack(page):
    """0 if the node is whole, 1 if it may lack some stamps, and 2 if it is cut off, full or catching up."""
    return page["partial"] + page["behind"]


def prefer_a_better_node(page):
    """One that lacks something may still give a part of the traffic, so a full page does not show that all is well."""
    for node in NODES[1:]:
        with contextlib.suppress(*FAILURES):
            if lack(read_page(node, timeout=1.5, **{"from": "now"})) < lack(page):
                warn(f"{NODES[0]}: it has not caught up, so {node} is followed")
                return NODES.insert(0, NODES.pop(NODES.index(node)))


def enter_sponsored(id: str, payload: bytes) -> tuple[bool, list[str]]:
    """Enters a payment beside all that have its payer and serial number. Returns whether its terms are booked only now,
    and what there is to report."""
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
    reports = [
        f"CONFLICT: payer {payload[-192:-160].hex()} has spent serial number {int.from_bytes(payload[40:48], 'big')} twice. "
        f"{winner[0]} is booked, and {row[0]} is {'withdrawn' if terms in was_booked else 'not'}"
        for terms, row in least.items()
        if row != winner and terms not in was_set_aside
    ]
    return winner[1][:-SIGNATURES_SIZE] not in was_booked, reports


def book(page):
    """The payments and the cursor are saved together or not at all."""
    new, reports = {}, []
    with books:
        for admission in page["admissions"]:
            transaction = base64.b64decode(admission["body"])
            id, payload = admission["id"], transaction[10 + 40 * transaction[9] :]
            if flags.sponsored:
                is_new, conflicts = enter_sponsored(id, payload)
                # Of rivals within one page, only the last to be booked is printed.
                payment = payload[-192:-160], payload[40:48]
                reports += conflicts
            else:
                is_new = books.execute("INSERT OR IGNORE INTO payments VALUES (?, ?)", [payload, id]).rowcount
                payment = payload
            if is_new:
                new[payment] = f"{id} {payload}\n"
        books.execute("REPLACE INTO place VALUES (1, ?)", [page["next"]])
    print(*new.values(), sep="", end="", flush=True)
    for report in reports:
        print(report, file=sys.stderr)


def warn(words, said_at={}):
    if time.monotonic() >= said_at.get(words, -10) + 10:
        said_at[words] = time.monotonic()
        print(words, file=sys.stderr)


sound_at = look_at = time.monotonic()
is_at_end, misses, refusals, failing_since, tried = False, 0, 0, None, set()
while True:
    # A page's cursor is good at every node: another one leaves out only what the books are known to have.
    (cursor,) = books.execute("SELECT cursor FROM place").fetchone() or [None]
    # Behind a load balancer the next node may be cut off, so it waits only once a sound one has given all that it has.
    wait = "5s" if is_at_end and not flags.no_follow else None
    tried.add(NODES[0])
    try:
        page = read_page(NODES[0], bodies="true", after=cursor, wait=wait) if cursor else read_first_page(NODES[0])
    except FAILURES as error:
        refusals = refusals + 1 if is_final(error) else 0
        if refusals == len(NODES):
            sys.exit(f"{NODES[0]}: {error.read().decode().strip()}")
        warn(f"{NODES[0]}: {error}")
        NODES.append(NODES.pop(0))
        is_at_end, is_served, misses = False, False, misses + 1
    else:
        refusals = 0
        if page.get("overdue"):
            warn("WARNING: these books have been over a ttl behind, or behind what was expiring, so payments may have expired unread")
        book(page)
        is_at_end = not page["more"] and not page["partial"]
        if is_at_end and flags.no_follow:
            break
        is_fruitless = page["partial"] and not page["admissions"]
        # A node that lacks something is still better than none, unless the end is wanted.
        is_served = not (flags.no_follow and (is_fruitless or not page["more"]))
        misses = misses + 1 if is_fruitless else 0
        if not page["partial"]:
            sound_at = time.monotonic()
        elif time.monotonic() - sound_at >= 30:
            warn(f"WARNING: {NODES[0]} has not caught up. What it lacks may expire unread")
        if page["partial"] and time.monotonic() >= look_at:
            began = time.monotonic()
            prefer_a_better_node(page)
            # A node that has frozen is slow to ask, and that must not take all the time.
            look_at = began + 2 + 3 * (time.monotonic() - began)
    failing_since, tried = (None, set()) if is_served else (failing_since or time.monotonic(), tried)
    # A silent node takes a while, so the patience may be over before the next has been asked.
    if failing_since and time.monotonic() - failing_since >= flags.patience and NODES[0] in tried:
        print("no node that has caught up has served these books in time", file=sys.stderr)
        sys.exit(3)
    # The first rests are short, since a load balancer may have a better node for the next request.
    time.sleep(min(1, 0.02 * misses**2))
