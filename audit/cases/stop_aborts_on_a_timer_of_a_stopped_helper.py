"""H1760: a gateway that gets SIGTERM panics and aborts, where it should exit with 0.

A connection's timer for idleness is set anew after 120 s, in the runtime of the helper that the connection is on at that moment.
The load then changes, and the connection moves to another helper. At the stop its client is not reading, so it is still there
when the helpers are stopped one by one. The first fires its timers, and the next polls one of those. It needs four cores or
more, and takes 140 s. The control's connections are young.
"""

import contextlib
import http.client
import multiprocessing
import pathlib
import socket
import sys
import time

from harness import CONTROL, Node, framed, make, need, say

WAIT = 0 if CONTROL else 120
node = Node("node").start()


def post(body: bytes) -> bytes:
    return f"POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


def exchange(client: socket.socket, request: bytes) -> None:
    client.sendall(request)
    answer = http.client.HTTPResponse(client)
    answer.begin()
    answer.read()


def surge() -> None:
    client = node.connect()
    while True:
        is_surging.wait()
        exchange(client, HEAVY)


def keep_paying(until_s: float) -> None:
    while time.time() < began + until_s:
        for client in clients:
            exchange(client, post(framed([make()])))
        if len(clients) < 24:
            clients.append(node.connect())
        time.sleep(0.3 if len(clients) < 24 else 0.05)


HEAVY, is_surging = post(framed([b"\x09" * 12] * 1000)), multiprocessing.Event()
clients: list[socket.socket] = []
for _ in range(4):
    multiprocessing.Process(target=surge, daemon=True).start()
began = time.time()
keep_paying(max(WAIT - 2, 9))
WAIT = max(WAIT, 11)
for surge_until, calm_until in ((0, 5), (6, 10)):
    is_surging.set()
    keep_paying(WAIT + surge_until)
    is_surging.clear()
    keep_paying(WAIT + calm_until)
is_surging.set()
keep_paying(WAIT + 12)
for client in clients:
    client.settimeout(0.1)
    with contextlib.suppress(TimeoutError):
        client.sendall(HEAVY * 100)
for child in multiprocessing.active_children():
    child.kill()
threads = [it.read_text() for it in pathlib.Path(f"/proc/{node.process.pid}/task").glob("*/comm")]
need(threads.count("api-helper\n") >= 2, "the load has started no helpers")
time.sleep(1)
status = node.stop()
log = node.log.read_text()
say("it has ended with", status, "and", repr(log[log.index("panicked") - 40 :][:330]) if "panicked" in log else "no panic")
sys.exit(status != 0 or "panicked" in log)
