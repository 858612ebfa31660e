"""H118: a child waits for its parent while its sender's token is replaced by a reload. It is accepted all the same.

In the control the child is sent after the reload.
"""

import http.client
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, ROOT, Node, id_of, make, say

OLD, NEW = "a" * 32, "b" * 32
(token := ROOT / "token").write_text(OLD)
node = Node("node", "--api-token-file", token).start()


def ask(bearer: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection(node.api, timeout=20)
    headers = {"Authorization": f"Bearer {bearer}", "Content-Type": "application/octet-stream"}
    connection.request("POST" if body else "GET", path, body, headers)
    answer = connection.getresponse()
    return answer.status, answer.read()


def replace_token() -> None:
    token.write_text(NEW)
    node.process.send_signal(signal.SIGHUP)
    time.sleep(1)


child: bytes = make([parent := make()])
if CONTROL:
    replace_token()
sent = ThreadPoolExecutor().submit(ask, OLD, "/v1/transactions", child)
time.sleep(0.5)
replace_token()
say("the parent:", ask(NEW, "/v1/transactions", parent)[0], "the child:", sent.result())
time.sleep(1)
say("GET of the child:", status := ask(NEW, f"/v1/transactions/{id_of(child)}")[0])
sys.exit(int(status == 200))
