"""H98: A page that reaches the end keeps all its admissions in memory, outside the limiter's books, while the peers are asked.

Many clients poll for pages. One of the node's two peers is paused for some seconds, so each check takes long. The control
pauses nothing. It fails if the pages add over 256 MB, which is all that the runbook gives a node beside 22 kB for each client.
"""

import http.client
import resource
import signal
import socket
import sys
import time

from harness import CONTROL, NODES, Node, make, need, until

CLIENTS = 6000


def answer(client: socket.socket) -> int | None:
    try:
        response = http.client.HTTPResponse(client)
        response.begin()
        response.read()
        return response.status
    except (OSError, http.client.HTTPException):
        return None


need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 12_000, "too few open files are allowed")
first = Node("first", listens=True).start()
second = Node("second", first, listens=True).start()
gateway = Node("gateway", first, second).start()
need(until(lambda: all(node.is_ready() for node in NODES) and gateway.status()["peers"]["outbound"] == 2))
cursor = gateway.json("/v1/admissions/page")["next"]
clients = []
for _ in range(CLIENTS):
    clients.append(gateway.connect())
    clients[-1].sendall(b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n")
    need(answer(clients[-1]) == 200)
time.sleep(2.1)
gateway.accept([make() for _ in range(990)])
time.sleep(0.3)

before = gateway.memory_mb("VmHWM")
if not CONTROL:
    first.process.send_signal(signal.SIGSTOP)
for client in clients:
    client.sendall(f"GET /v1/admissions/page?after={cursor} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
statuses = [answer(client) for client in clients]
first.process.send_signal(signal.SIGCONT)
after = gateway.memory_mb("VmHWM")
print({status: statuses.count(status) for status in set(statuses)})
print(f"{CLIENTS} pages took the peak of memory from {before} MB to {after} MB: {after - before} MB more")
sys.exit(after - before > 256)
