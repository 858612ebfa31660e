"""T211: A customer with 2 reads a second has looked up 1,000 IDs. SIGHUP raises that to 100,000, and it stays locked out for 500 s.

In the control the reload removes the limit.
"""

import contextlib
import http.client
import json
import signal
import sys

from harness import CONTROL, ROOT, Node, id_of, make, need, say, until

TOKEN = "the-token-of-the-ledger"
customers, section = ROOT / "customers.toml", f'[ledger]\ntoken = "{TOKEN}"\n'
customers.write_text(section + "reads-per-second = 2\n")
node = Node("node", "--customers-file", customers).start()


def look_up(count: int) -> tuple[int, bytes]:
    with contextlib.closing(http.client.HTTPConnection(node.api, timeout=20)) as connection:
        body = json.dumps({"ids": [id_of(make()) for _ in range(count)]})
        connection.request(
            "POST", "/v1/lookups", body, {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
        )
        response = connection.getresponse()
        return response.status, response.read()


need(look_up(1000)[0] == 200)
customers.write_text(section + ("" if CONTROL else "reads-per-second = 100000\n"))
node.process.send_signal(signal.SIGHUP)
need(until(lambda: "reloaded" in node.log.read_text()))
is_served = until(lambda: look_up(1)[0] == 200, 10, 0.5)
say(look_up(1))
sys.exit(0 if is_served else 1)
