"""T187: Each stream for a set of keys reads the whole log by itself, however few its keys, though it takes only a waiter's seat.

2,000 wallets each follow two keys, at a node that admits 7,000 payments a second. In the control each follows one, with `key=`.
It fails if a payee is told over a second after the admission. The promise is 100 ms.
"""

import contextlib
import json
import os
import resource
import socket
import sys
import threading
import time

from harness import CONTROL, need, now
from keyed import keep_paying, keyed_node, payment

WALLETS, RATE, PAID, PATIENCE_S = 2000, 7000, 30, 20

need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 16_000, "too few open files are allowed")
node = keyed_node("node").start()
wallets = []
for _ in range(WALLETS):
    key, client = os.urandom(32), node.connect()
    if CONTROL:
        client.sendall(f"GET /v1/admissions?from=now&key={key.hex()} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    else:
        client.sendall(
            b"POST /v1/admissions?from=now HTTP/1.1\r\nHost: localhost\r\nContent-Length: 64\r\n\r\n"
            + key
            + os.urandom(32)
        )
    need(client.recv(4096).startswith(b"HTTP/1.1 200"), "a stream was refused")
    wallets.append((key, client))
keep_paying(node, RATE)
time.sleep(2)

delays: list[float] = []
answer_times: list[float] = []


def be_paid(key: bytes, client: socket.socket) -> None:
    paid, began, heard = payment(key), time.time(), b""

    def pay() -> None:
        node.submit(paid)
        answer_times.append(time.time() - began)

    threading.Thread(target=pay, daemon=True).start()
    client.settimeout(PATIENCE_S)
    with contextlib.suppress(TimeoutError):
        while b"}" not in heard and (more := client.recv(4096)):
            heard += more
    if b"}" in heard:
        delays.append((now() - json.loads(heard[heard.index(b"{") : heard.index(b"}") + 1])["admitted_at_ms"]) / 1000)
    elif node.get(paid) == 200:
        delays.append(time.time() - began)


payees = [threading.Thread(target=be_paid, args=wallet) for wallet in wallets[:: WALLETS // PAID][:PAID]]
for payee in payees:
    payee.start()
    time.sleep(0.5)
for payee in payees:
    payee.join()
need(delays, "no payment was accepted")
delays.sort()
print(f"the slowest submission took {max(answer_times):.2f} s")
print(
    f"{sum(it > 0.1 for it in delays)} of {len(delays)} payees waited over 100 ms: {delays[len(delays) // 2]:.2f} s at the median, {delays[-1]:.2f} s at most"
)
sys.exit(delays[-1] > 1)
