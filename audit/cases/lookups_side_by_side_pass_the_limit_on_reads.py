"""T1355: A customer may make 50 reads a second, and a lookup counts once for each ID. It sends 40 lookups of 1,000 IDs side by side.

Their bodies come a moment after their heads, as over any real line. With --control they are sent one after the other.
"""

import http.client
import json
import sys
import time

from harness import CONTROL, ROOT, Node, id_of, make, say

LIMIT, LOOKUPS, TOKEN = 50, 40, "the-token-of-a-small-ledger"
customers = ROOT / "customers.toml"
customers.write_text(f'[ledger]\ntoken = "{TOKEN}"\nscopes = ["read"]\nreads-per-second = {LIMIT}\n')
node = Node("node", "--customers-file", customers).start()
body = json.dumps({"ids": [id_of(make()) for _ in range(1000)]}).encode()


def begin() -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(node.api, timeout=30)
    connection.putrequest("POST", "/v1/lookups")
    connection.putheader("Authorization", f"Bearer {TOKEN}")
    connection.putheader("Content-Length", str(len(body)))
    connection.endheaders()
    return connection


def finish(connection: http.client.HTTPConnection) -> int:
    try:
        connection.send(body)
        return len(json.loads(connection.getresponse().read()).get("results", []))
    except OSError:
        return 0


began = time.time()
if CONTROL:
    served = sum(finish(begin()) for _ in range(LOOKUPS))
else:
    connections = [begin() for _ in range(LOOKUPS)]
    time.sleep(0.1)
    served = sum(map(finish, connections))
took = time.time() - began
allowed = 1000 + LIMIT * (1 + took)
say(f"{served} IDs were looked up in {took:.1f} s, where the limit and one whole lookup make {allowed:.0f}")
sys.exit(served > allowed)
