"""H121: with all its seats taken by each kind of request in turn, and a peer paused, a node stays within the runbook's memory.

That is 256 MB, and 22 kB for each client. The kernel also holds its data to the 1 GiB of deploy/kubernetes.yaml.
No client reads its answer. Arguments choose among the kinds.
"""

import contextlib
import json
import os
import resource
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness import BINARY, HOST, ROOT, Node, framed, id_of, make, need, say, until

IP_BIND_ADDRESS_NO_PORT: int = 24
CLIENTS: int = 17_900
ALLOWED_MB: float = 256 + CLIENTS * 0.022


def get(path: str) -> bytes:
    return f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode()


def post(path: str, body: bytes, unsent: int = 0) -> bytes:
    return f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body) + unsent}\r\n\r\n".encode() + body


def lookup_of(transactions: list[bytes]) -> bytes:
    return json.dumps({"ids": [*map(id_of, transactions)]}).encode()


held: list[bytes] = [make(size=65_000), *(make() for _ in range(20_000))]
absent_ids, held_ids = lookup_of([make() for _ in range(300)]), lookup_of(held[:1000])
KINDS: dict[str, Callable[[], bytes]] = {
    "children": lambda: post("/v1/transactions", make([make()])),
    "relayed": lambda: post("/v1/transactions?until=relayed", make()),
    "batches": lambda: post("/v1/batches?until=relayed", framed([make(size=40) for _ in range(30)])),
    "uploads": lambda: post("/v1/batches", bytes(30_000), 1 << 20),
    "imports": lambda: post("/v1/imports", framed([make([make()], size=8000)])),
    "lacking": lambda: post("/v1/imports/lacking", bytes.fromhex(id_of(make())) * 300),
    "held": lambda: get(f"/v1/transactions/{id_of(held[0])}"),
    "absent": lambda: get(f"/v1/transactions/{id_of(make())}"),
    "waits": lambda: get(f"/v1/transactions/{id_of(make())}?wait=5m"),
    "lookups": lambda: post("/v1/lookups", absent_ids),
    "holders": lambda: post("/v1/lookups?peers=true", held_ids),
    "digests": lambda: get("/v1/digest"),
    "listings": lambda: get("/v1/admissions?follow=false&bodies=true"),
    "streams": lambda: get("/v1/admissions?bodies=true"),
    "events": lambda: get("/v1/admissions/events?from=now"),
    "pages": lambda: get("/v1/admissions/page?bodies=true"),
    "polls": lambda: get("/v1/admissions/page?from=now&wait=5s"),
    "statuses": lambda: get("/v1/status"),
    "metrics": lambda: get("/metrics"),
    "traces": lambda: get(f"/v1/admin/traces/{id_of(held[1])}"),
    "key": lambda: get(f"/v1/admissions/page?wait=5m&key={os.urandom(32).hex()}"),
    "keys": lambda: post("/v1/admissions?from=now", os.urandom(35 * 32)),
    "key sets": lambda: post("/v1/admissions?from=now", os.urandom(400 * 32)),
}


def peak_mb(kind: str) -> float:
    program, flags = BINARY, ["--no-discovery", "--max-clock-error", "1h"]
    if kind.startswith("key"):
        program, flags = str(programs / "payments-node"), [*flags, "--rule-file", str(ROOT / "sponsors")]
    paused = Node("paused", *flags, listens=True, program=program).start()
    other = Node("other", *flags, paused, listens=True, program=program).start()
    node = Node("node", *flags, paused, other, program=program)
    node.start(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30,) * 2))
    need(until(node.is_ready))
    node.accept([] if kind.startswith("key") else held)
    need(until(lambda: node.ask("/v1/digest")[0] == 200))
    clients: list[socket.socket] = []
    for _ in range(CLIENTS):
        # Only a client that has asked for something keeps its seat. Small buffers keep the kernel's memory small.
        clients.append(client := socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
        client.bind((HOST, 0))
        client.connect((HOST, int(node.api.split(":")[1])))
        client.sendall(get("/v1/nothing"))
        need(client.recv(4096), "a client got no seat")
    shown = node.admin_headers() if kind in ("imports", "lacking", "traces") else {}
    rights = "".join(f"\r\n{name}: {value}" for name, value in shown.items()).encode() + b"\r\n"
    paused.process.send_signal(signal.SIGSTOP)
    # These wait for no peer, so they pile up only if they all come at once.
    if kind in ("held", "statuses", "metrics", "traces", "lacking"):
        node.process.send_signal(signal.SIGSTOP)
    for client in clients:
        with contextlib.suppress(OSError):
            client.send(KINDS[kind]().replace(b"\r\n", rights, 1), socket.MSG_DONTWAIT)
    node.process.send_signal(signal.SIGCONT)
    time.sleep(8)
    peak = node.memory_mb("VmHWM") * 1.048576 if node.process.poll() is None else float("inf")
    for client in clients:
        client.close()
    for it in node, other, paused:
        it.kill()
        subprocess.run(["rm", "-r", it.folder], check=True)
    say(f"{kind}: {peak:.0f} MB of {ALLOWED_MB:.0f}")
    return peak


need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 20_000, "too few open files are allowed")
programs = Path(BINARY).parent
(ROOT / "sponsors").write_bytes(subprocess.check_output([programs / "payments-wallet", "new-key", ROOT / "bank.key"]))
sys.exit(max(map(peak_mb, sys.argv[1:] or KINDS)) > ALLOWED_MB)
