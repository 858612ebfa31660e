"""T130: a 429 to a request with a body ends the connection without saying so, and the client's next request gets no answer."""

import http.client
import json
import sys
import time

from harness import ROOT, Node, id_of, make, need, say

TOKEN = "the-token-of-a-customer"
HEADERS = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}

(ROOT / "customers").write_text(f'[shop]\ntoken = "{TOKEN}"\nreads-per-second = 1\n')
node = Node("node", "--customers-file", ROOT / "customers").start()
connection = http.client.HTTPConnection(node.api, timeout=30)
body, statuses = json.dumps({"ids": [id_of(make()) for _ in range(100)]}).encode(), []
try:
    for _ in range(4):
        connection.request("POST", "/v1/lookups", headers={**HEADERS, "Content-Length": str(len(body))})
        # As on any line that is not loopback, the body comes a little after the head.
        time.sleep(0.05)
        connection.send(body)
        with connection.getresponse() as response:
            response.read()
            statuses.append(response.status)
except (OSError, http.client.HTTPException) as error:
    say(f"after {statuses}, a request got no answer: {error!r}")
    sys.exit(1)
need(statuses == [200, 429, 429, 429], statuses)
say("each request was answered")
