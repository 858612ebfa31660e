"""H97: An import whose body comes after the admin token has been replaced is taken, on a node that has no API token.

Its stamp is an hour old, so nobody but the operator could have it admitted. The control gives the node an API token too.
"""

import contextlib
import http.client
import signal
import sys
import time

from customers import answer, call, head, token
from harness import CONTROL, ROOT, Node, framed, id_of, make, need, now, until

(ROOT / "admin").write_text(token("old"))
(ROOT / "api").write_text(token("api"))
node = Node(
    "node", "--admin-token-file", ROOT / "admin", *(["--api-token-file", ROOT / "api"] if CONTROL else [])
).start()
stale = make(created=now() - 3_600_000)
body, client = framed([stale]), node.connect()
client.sendall(head("old", "/v1/imports", len(body)))
time.sleep(0.5)
(ROOT / "admin").write_text(token("new"))
node.process.send_signal(signal.SIGHUP)
need(until(lambda: call(node, "old", "/v1/admin/bans")[0] in (401, 403)), "the token was not replaced")
time.sleep(2)
with contextlib.suppress(OSError, http.client.HTTPException):
    client.sendall(body)
    print(*answer(client))
is_held = call(node, "new", f"/v1/transactions/{id_of(stale)}")[0] == 200
print(f"{int(is_held)} transaction was imported with the replaced token")
sys.exit(is_held)
