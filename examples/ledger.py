#!/usr/bin/env python3
"""Books each payment once in SQLite, and takes up where it left off, at any node. Needs only the standard library.

    TIDEWIRE_API=10.0.0.1:7401,https://relay.example examples/ledger.py books.sqlite [--from now] [--no-follow] [--sponsored]

It ends with status 0 only after --no-follow has reached the end of a node that has caught up. It ends with 1 if every node
finds fault with the request, and with 3 if none has served it for --patience. It warns if payments may have expired unread.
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
IS_BOOKED = f"SELECT 1 FROM payments WHERE ({PAYER_AND_SERIAL.format('payload')}) = ({PAYER_AND_SERIAL.format(':new')})"
if flags.sponsored:
    books.execute(f"CREATE INDEX IF NOT EXISTS once ON payments ({PAYER_AND_SERIAL.format('payload')})")
books.execute("CREATE TABLE IF NOT EXISTS place (one INTEGER PRIMARY KEY, cursor TEXT)")


def get(url, timeout=15):
    return urllib.request.urlopen(urllib.request.Request(url, headers=HEADERS), timeout=timeout).read()


def is_final(error):
    """A node says 503 whenever it has to catch up, and a proxy may say 404 while it has no node, or 429 for a moment."""
    return getattr(error, "code", None) in (400, 401, 403, 405)


def ask_for_page(node, timeout, query):
    encoded = urllib.parse.urlencode({name: value for name, value in query.items() if value})
    return json.loads(get(f"{node}/v1/admissions/page?{encoded}", timeout))


def read_page(node, timeout=15, **query):
    place, checkpoint, *bookmarks = (query.get("after") or "").split("~") + [""]
    try:
        page = ask_for_page(node, timeout, query)
    except urllib.error.HTTPError as refusal:
        if refusal.code != 400 or not any(bookmarks):
            raise
        # Earlier releases refuse the places in other nodes' logs that follow a cursor's second "~".
        page = ask_for_page(node, timeout, query | {"after": f"{place}~{checkpoint}".rstrip("~")})
    else:
        if "behind" in page or place[:8] in ("", page["next"][:8]):
            return page
    # Nor do they keep the place that a cursor has come from. Behind a load balancer those are the only progress, so they
    # are put back until the end is reached: the last 16, and one for each first 8 digits, which tell the node.
    if page["more"]:
        kept = {it[:8]: it for it in [*bookmarks, place.partition("_")[0]] if it}
        new_place, new_checkpoint = (page["next"] + "~").split("~")[:2]
        # A node that was not shown its own place has begun anew.
        if (last_there := kept.pop(new_place[:8], None)) and new_place[:8] != place[:8]:
            new_place = last_there
        page["next"] = "~".join([new_place, new_checkpoint, *list(kept.values())[-16:]]).rstrip("~")
    return page


def read_first_page_of_earlier_release(node):
    """Unless it answers at once, it must be told a time by its own clock. If a gateway keeps that private, it gives all."""
    page = read_page(node, bodies="true", **{"from": "now"})
    if (took := time.monotonic() - STARTED_AT) < 0.1:
        return page
    try:
        status = json.loads(get(f"{node}/v1/status"))
    except urllib.error.HTTPError as refusal:
        if refusal.code >= 408:
            raise
        return page if took < 0.5 else read_page(node, bodies="true")
    # Behind a load balancer the status may be of a clock that is ahead, and the page of one that is behind.
    ago_ms = int(1000 * (time.monotonic() - STARTED_AT)) + 2 * status.get("max_clock_error_ms", 120_000)
    return read_page(node, bodies="true", **{"from": max(1, status["time_ms"] - ago_ms)})


def read_first_page(node):
    """`now` is when the ledger was started, however late a node answers."""
    if flags.start != "now":
        return read_page(node, bodies="true", **{"from": flags.start})
    while True:
        # The request may be on its way for a while too. To start too early only repeats.
        ago = (asked_at := time.monotonic()) - STARTED_AT
        margin = min(ago, 15) if ago >= 0.5 else 0
        try:
            page = read_page(node, bodies="true", **{"from": f"now-{int(1000 * (ago + margin))}"})
        except urllib.error.HTTPError as refusal:
            if refusal.code != 400:
                raise
            return read_first_page_of_earlier_release(node)
        if time.monotonic() - asked_at <= max(margin, 0.5):
            return page


def lack(node, page, is_last=False):
    """0 if the node is whole, 1 if it may lack some stamps, and 2 if it is cut off, full or catching up."""
    if "behind" in page:
        return page["partial"] + page["behind"]
    # Earlier releases do not say. A gateway may refuse the question, so the status has the last word if it has one.
    # Before the last page there is no haste, and that page will show whether the node is still there.
    timeout = 15 if is_last else 1.5
    try:
        get(f"{node}/readyz", timeout)
    except FAILURES as error:
        code = getattr(error, "code", None)
        is_unready = code == 503 if is_last else (code or 500) >= 500
        with contextlib.suppress(*FAILURES, KeyError):
            is_unready = not (code or is_last) or json.loads(get(f"{node}/v1/status", timeout))["not_ready"]
        if is_unready:
            return 2
    return page["partial"]


def prefer_a_better_node(page):
    """One that lacks something may still give a part of the traffic, so a full page does not show that all is well."""
    own_lack = len(NODES) > 1 and lack(NODES[0], page)
    for node in NODES[1:] if own_lack else []:
        with contextlib.suppress(*FAILURES):
            if lack(node, read_page(node, timeout=1.5, **{"from": "now"})) < own_lack:
                warn(f"{NODES[0]}: it has not caught up, so {node} is followed")
                return NODES.insert(0, NODES.pop(NODES.index(node)))


def book(page):
    """The payments and the cursor are saved together or not at all."""
    new = []
    with books:
        for admission in page["admissions"]:
            transaction = base64.b64decode(admission["body"])
            payload = transaction[10 + 40 * transaction[9] :]
            if flags.sponsored and books.execute(IS_BOOKED, {"new": payload}).fetchone():
                continue
            if books.execute("INSERT OR IGNORE INTO payments VALUES (?, ?)", [payload, admission["id"]]).rowcount:
                new.append(f"{admission['id']} {payload}\n")
        books.execute("REPLACE INTO place VALUES (1, ?)", [page["next"]])
    print(*new, sep="", end="", flush=True)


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
        was_at_end, is_at_end = is_at_end, not page["more"] and not page["partial"]
        if is_at_end and flags.no_follow:
            if "behind" in page or was_at_end:
                break
            # An earlier release has to be asked whether it is cut off, and then once more for what came meanwhile.
            if not lack(NODES[0], page, is_last=True):
                continue
            is_at_end, page["partial"] = False, True
        is_fruitless = page["partial"] and not page["admissions"]
        # A node that lacks something is still better than none, unless the end is wanted.
        is_served = not (flags.no_follow and (is_fruitless or not page["more"]))
        misses = misses + 1 if is_fruitless else 0
        if not page["partial"]:
            sound_at = time.monotonic()
        elif time.monotonic() - sound_at >= 30:
            warn(f"WARNING: {NODES[0]} has not caught up. What it lacks may expire unread")
        if (page["partial"] or "behind" not in page) and time.monotonic() >= look_at:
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
