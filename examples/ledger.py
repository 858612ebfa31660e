#!/usr/bin/env python3
"""Books each payment once in SQLite, and takes up where it left off, at any node. Needs only the standard library.

    TIDEWIRE_API=10.0.0.1:7401,https://relay.example examples/ledger.py books.sqlite [--from now] [--no-follow]

It ends with status 0 only after --no-follow has reached the end of a node that has caught up. It ends with 1 if a node
finds fault with the request, and with 3 if none has served it for --patience.
"""

import argparse, base64, http.client, json, os, pathlib, sqlite3, sys, time, urllib.error, urllib.parse, urllib.request

NODES = [it if "://" in it else "http://" + it for it in os.environ.get("TIDEWIRE_API", "127.0.0.1:7401").split(",")]
TOKEN_FILE = os.environ.get("TIDEWIRE_API_TOKEN_FILE")
HEADERS = {"Authorization": "Bearer " + pathlib.Path(TOKEN_FILE).read_text().strip()} if TOKEN_FILE else {}

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("books")
parser.add_argument("--from", dest="start", help="where new books start: now, or milliseconds since 1970")
parser.add_argument("--no-follow", action="store_true", help="stop at the end of what the node holds")
parser.add_argument("--patience", type=float, default=30, metavar="SECONDS")
flags = parser.parse_args()

books = sqlite3.connect(flags.books)
# The key is the payment and not the transaction's ID, since a wallet may have wrapped it twice.
books.execute("CREATE TABLE IF NOT EXISTS payments (payload BLOB PRIMARY KEY, id TEXT)")
books.execute("CREATE TABLE IF NOT EXISTS place (one INTEGER PRIMARY KEY, cursor TEXT)")


def get(url):
    try:
        return urllib.request.urlopen(urllib.request.Request(url, headers=HEADERS), timeout=15).read()
    except urllib.error.HTTPError as refusal:
        # A node says 503 whenever it has to catch up, and a proxy may say 404 while it has no node.
        if refusal.code < 500 and refusal.code != 404:
            sys.exit(f"{url.partition('?')[0]}: {refusal.read().decode().strip()}")
        raise


def is_ready(node):
    try:
        get(f"{node}/readyz")
        return True
    except (OSError, http.client.HTTPException):
        return False


def next_page(node):
    """Fails if the node is down, or has nothing to give and may be the reason for that."""
    # A page's cursor is good at every node: another one leaves out only what the books are known to have.
    (cursor,) = books.execute("SELECT cursor FROM place").fetchone() or [None]
    # New books do not wait for their first page, or they would have no cursor if the node died meanwhile.
    wait = "5s" if cursor and not flags.no_follow else None
    query = {"bodies": "true", "after": cursor, "from": flags.start, "wait": wait}
    query = urllib.parse.urlencode({name: value for name, value in query.items() if value})
    page = json.loads(get(f"{node}/v1/admissions/page?{query}"))
    if cursor and not page["admissions"] and not page["more"]:
        if flags.no_follow and page["partial"]:
            raise OSError("it has not caught up")
        # A node that is cut off looks the same as a quiet network. It is still better than none.
        if not flags.no_follow and len(NODES) > 1 and not is_ready(node) and any(map(is_ready, NODES[1:])):
            raise OSError("it is not ready, and another is")
    return page


def book(page):
    """The payments and the cursor are saved together or not at all."""
    new = []
    with books:
        for admission in page["admissions"]:
            transaction = base64.b64decode(admission["body"])
            payload = transaction[10 + 40 * transaction[9] :]
            if books.execute("INSERT OR IGNORE INTO payments VALUES (?, ?)", [payload, admission["id"]]).rowcount:
                new.append(f"{admission['id']} {payload}\n")
        books.execute("REPLACE INTO place VALUES (1, ?)", [page["next"]])
    print(*new, sep="", end="", flush=True)


failing_since = None
while True:
    try:
        page = next_page(NODES[0])
    except (OSError, http.client.HTTPException, ValueError) as error:
        print(f"{NODES[0]}: {error}", file=sys.stderr)
        failing_since = failing_since or time.monotonic()
        if time.monotonic() - failing_since >= flags.patience:
            sys.exit(3)
        NODES.append(NODES.pop(0))
        time.sleep(1)
        continue
    failing_since = None
    book(page)
    if flags.no_follow and not page["more"] and not page["partial"]:
        break
