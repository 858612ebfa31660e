"""W18: `get` takes any 404 for the node's word that a transaction is not held, even one that is not about the
transaction.

Here: a URL with a wrong path, and a proxy that has no route while its node is down.
"""

import http.server
import subprocess
import sys
import threading

from harness import BINARY, HOST, Node, id_of, make, say

Node.timeout_s = 15

node = Node("node").start()
id = id_of(*node.accept([make(payload=b"Ada pays Ben 10")]))


class NoRoute(http.server.BaseHTTPRequestHandler):
    do_GET = lambda self: self.send_error(404)
    log_message = lambda *_: None


proxy = http.server.HTTPServer((HOST, 0), NoRoute)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
is_sound = True
for name, api in [
    ("control", node.api),
    ("a wrong path", f"http://{node.api}/v1"),
    ("a proxy with no route", f"{HOST}:{proxy.server_port}"),
]:
    get = subprocess.run([BINARY, "get", "--api", api, "--patience", "1s", id], capture_output=True, text=True)
    say(f"{name}: status {get.returncode}, {(get.stdout + get.stderr).strip()[-70:]!r}")
    is_sound &= "is not held" not in get.stderr
sys.exit(0 if is_sound else 1)
