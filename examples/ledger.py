#!/usr/bin/env python3
"""Books each payment once in SQLite, and takes up where it left off. Needs only the standard library.

    examples/ledger.py books.sqlite [--no-follow]
"""

import base64, json, os, pathlib, sqlite3, sys, urllib.error, urllib.parse, urllib.request

API = "http://" + os.environ.get("TIDEWIRE_API", "127.0.0.1:7401")
TOKEN_FILE = os.environ.get("TIDEWIRE_API_TOKEN_FILE")
HEADERS = {"Authorization": "Bearer " + pathlib.Path(TOKEN_FILE).read_text().strip()} if TOKEN_FILE else {}

books = sqlite3.connect(sys.argv[1])
# The key is the payment and not the transaction's ID, since a wallet may have wrapped it twice.
books.execute("CREATE TABLE IF NOT EXISTS payments (payload BLOB PRIMARY KEY, id TEXT)")
books.execute("CREATE TABLE IF NOT EXISTS cursors (node TEXT PRIMARY KEY, cursor TEXT)")

query = {"bodies": "true", "follow": "false" if "--no-follow" in sys.argv else "true"}
for (cursor,) in books.execute("SELECT cursor FROM cursors WHERE node = ?", [API]):
    query["after"] = cursor

request = urllib.request.Request(f"{API}/v1/admissions?{urllib.parse.urlencode(query)}", headers=HEADERS)
try:
    lines = urllib.request.urlopen(request)
except urllib.error.HTTPError as refusal:
    # With --no-follow, a node that has not caught up says `not_ready` rather than list a part as the whole.
    sys.exit(json.load(refusal)["detail"])
for line in lines:
    admission = json.loads(line)
    transaction = base64.b64decode(admission["body"])
    payload = transaction[10 + 40 * transaction[9] :]
    # The payment and the cursor are saved together or not at all.
    with books:
        is_new = books.execute("INSERT OR IGNORE INTO payments VALUES (?, ?)", [payload, admission["id"]]).rowcount
        books.execute("REPLACE INTO cursors VALUES (?, ?)", [API, admission["cursor"]])
    if is_new:
        print(admission["id"], payload, flush=True)
