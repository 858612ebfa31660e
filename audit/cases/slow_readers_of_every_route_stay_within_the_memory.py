"""H1353: many clients with small windows ask for large answers at once, by each route in turn, and at first read nothing.

A node may take 256 MB and 22 kB for each client, and the kernel holds its data to the 1 GiB of deploy/kubernetes.yaml.
Meanwhile another customer must be served. Arguments choose among the kinds.
"""

import contextlib
import http.client
import json
import resource
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable

from harness import HOST, ROOT, Node, framed, id_of, make, need, say

IP_BIND_ADDRESS_NO_PORT = 24
CLIENTS = 7000
ALLOWED_MB = 256 + CLIENTS * 0.022
CROWD, OTHER = "the-token-of-the-crowd", "the-token-of-another-shop"


def get(path: str) -> bytes:
    return f"GET {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {CROWD}\r\n\r\n".encode()


def post(path: str, body: bytes, unsent: int = 0) -> bytes:
    return b"POST" + get(path)[3:-2] + b"Content-Length: %d\r\n\r\n" % (len(body) + unsent) + body


def ask(path: str, body: bytes | None = None) -> bytes:
    with contextlib.closing(http.client.HTTPConnection(node.api, timeout=60)) as connection:
        connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {OTHER}"})
        return connection.getresponse().read()


def is_accepted(batch: list[bytes]) -> bool:
    return ask("/v1/batches", framed(batch)).count(b'"accepted"') == len(batch)


def connect() -> socket.socket:
    """Ordinary packets and a small window stand for its line. Only a client that has asked for something keeps its seat."""
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    client.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
    client.bind((HOST, 0))
    client.connect((HOST, int(node.api.split(":")[1])))
    client.sendall(get("/v1/nothing"))
    need(client.recv(4096), "a client got no seat")
    return client


large = [make(size=65_536) for _ in range(2000)]
large_ids, late, nobody = [*map(id_of, large)], make(size=65_536), [id_of(make()) for _ in range(64)]
cursors: list[str] = []
lookup = json.dumps({"ids": large_ids[:1] * 10 + nobody[:1] * 290}).encode()
orphans = framed([make(nobody, payload=4) for _ in range(10)])
KINDS: dict[str, Callable[[int], bytes]] = {
    "one payment": lambda _: get(f"/v1/transactions/{large_ids[0]}") * 3,
    "payments": lambda at: get(f"/v1/transactions/{large_ids[at]}") * 3,
    "waits": lambda _: get(f"/v1/transactions/{id_of(late)}?wait=1m") * 3,
    "lines": lambda at: get(f"/v1/admissions?bodies=true&after={cursors[at]}"),
    "frames": lambda at: get(f"/v1/admissions?bodies=true&format=binary&after={cursors[at]}"),
    "events": lambda at: get(f"/v1/admissions/events?bodies=true&after={cursors[at]}"),
    "pages": lambda at: get(f"/v1/admissions/page?bodies=true&after={cursors[at]}") * 3,
    "polls": lambda _: get("/v1/admissions/page?bodies=true&from=now&wait=1m"),
    "lookups": lambda _: post("/v1/lookups", lookup) * 2,
    "metrics": lambda _: get("/metrics") * 10,
    "small batches": lambda _: post("/v1/batches", bytes(1024)) * 5,
    "batches": lambda _: post("/v1/batches", framed([b"x", b""] * 500)) * 3,
    "missing parents": lambda _: post("/v1/batches?wait_for_parents=false", orphans) * 2,
    "refusals": lambda _: post("/v1/submissions", framed([b"x"] * 4000), 1 << 30),
    "children": lambda _: post("/v1/submissions", framed([make(nobody[:1], payload=4) for _ in range(30)]), 1 << 30),
}


def is_kept(kind: str) -> bool:
    node.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30,) * 2))
    need(all(is_accepted(large[at : at + 50]) for at in range(0, len(large), 50)), "a batch was not accepted")
    cursors[:] = [json.loads(line)["cursor"] for line in ask("/v1/admissions?follow=false").splitlines()]
    clients = [connect() for _ in range(CLIENTS)]
    for number, client in enumerate(clients):
        with contextlib.suppress(OSError):
            client.send(KINDS[kind](number % (len(large) - 1)), socket.MSG_DONTWAIT)
    time.sleep(3)
    served, slowest = 0, 0.0
    for batch in [[late], *([make() for _ in range(1000)] for _ in range(5))]:
        with contextlib.suppress(OSError, http.client.HTTPException):
            began = time.time()
            served += is_accepted(batch) and ask(f"/v1/transactions/{id_of(batch[0])}") == batch[0]
            slowest = max(slowest, time.time() - began)
        time.sleep(1)
    peak = node.memory_mb("VmHWM") * 1.048576 if node.process.poll() is None else float("inf")
    for client in clients:
        client.close()
    node.kill()
    subprocess.run(["rm", "-r", node.folder], check=True)
    say(f"{kind}: {peak:.0f} MB of {ALLOWED_MB:.0f}. The other was served {served} times of 6, in {slowest:.1f} s at most")
    return peak <= ALLOWED_MB and served >= 4


need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 20_000, "too few open files are allowed")
customers = ROOT / "customers.toml"
customers.write_text(f'[crowd]\ntoken = "{CROWD}"\nscopes = ["submit", "read", "metrics"]\n[other]\ntoken = "{OTHER}"\n')
node = Node("node", "--customers-file", customers, "--max-clock-error", "1h")
sys.exit(not all([*map(is_kept, sys.argv[1:] or KINDS)]))
