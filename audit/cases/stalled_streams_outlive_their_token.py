"""H112: A customer's followers stop reading. Their token is replaced, but the streams stay open, and the new token gets 429.

In the control the followers read on.
"""

import contextlib
import http.client
import signal
import socket
import sys
import threading
import time

from harness import CONTROL, ROOT, Node, framed, make, need, say, until

OLD, NEW, OWN = "the-token-that-goes-out", "the-token-that-replaces-it", "the-operators-own-token"
customers, token = ROOT / "customers.toml", ROOT / "token"
customers.write_text(f'[ledger]\ntoken = "{OLD}"\nopen-reads = 2\n')
token.write_text(OWN)
node = Node("node", "--customers-file", customers, "--api-token-file", token).start()


def ask(bearer: str, path: str, body: bytes | None = None) -> tuple[int, str]:
    with contextlib.closing(http.client.HTTPConnection(node.api, timeout=20)) as connection:
        connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {bearer}"})
        response = connection.getresponse()
        return response.status, response.read().decode()


def read_on(stream: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while stream.recv(1 << 20):
            pass


streams = [node.connect() for _ in range(2)]
for it in streams:
    it.sendall(f"GET /v1/admissions?bodies=true HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {OLD}\r\n\r\n".encode())
    need(b" 200 " in it.recv(100))
    if CONTROL:
        threading.Thread(target=read_on, args=[it], daemon=True).start()
for _ in range(30):
    need(ask(OWN, "/v1/batches", framed([make() for _ in range(1000)]))[0] == 200)
time.sleep(2)
customers.write_text(customers.read_text().replace(OLD, NEW))
node.process.send_signal(signal.SIGHUP)
need(until(lambda: ask(OLD, "/v1/status")[0] == 401))
is_served = until(lambda: ask(NEW, "/v1/digest?from_ms=0&to_ms=1")[0] == 200, 150, 0.5)
say(ask(NEW, "/v1/digest?from_ms=0&to_ms=1"))
say([it for it in ask(OWN, "/metrics")[1].splitlines() if it.startswith("tidewire_customer_open_reads")])
sys.exit(0 if is_served else 1)
