"""A stand-in for the legacy network, and bridges to it. Their programs must lie beside $TIDEWIRE."""

import base64
import contextlib
import hashlib
import json
import os
import pathlib
import socket
import struct
import subprocess
import threading
from collections.abc import Sequence

from harness import BINARY, HOST, ROOT, Node, framed, free_address, is_listening, need, now, spawn, until

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(it) for it in ("bridge", "bridge-node"))
LOG = ROOT / "bridge.log"


def payment(time_ms: int, parents: Sequence[bytes] = (), size: int = 380) -> bytes:
    ids = b"".join(hashlib.sha256(it).digest() for it in parents)
    return struct.pack(">QB", time_ms, len(parents)) + ids + os.urandom(size)


def carriers(node: Node, wanted: bytes) -> list[bytes]:
    """The node's transactions that carry this payment."""
    lines = node.ask("/v1/admissions?follow=false&partial=true&bodies=true")[1].splitlines()
    return [body for line in lines if (body := base64.b64decode(json.loads(line)["body"])).endswith(wanted)]


class Legacy:
    def __init__(self) -> None:
        need(BRIDGE.exists() and BRIDGE_NODE.exists(), "the bridge's programs must lie beside $TIDEWIRE")
        self.address = free_address()
        self.process = spawn(BRIDGE, "stand-in", "--listen", self.address)
        need(until(lambda: is_listening(self.address)))
        self.wallet = socket.create_connection(self.address.split(":"))
        threading.Thread(target=self._drain, daemon=True).start()

    def _drain(self) -> None:
        with contextlib.suppress(OSError):
            while self.wallet.recv(1 << 20):
                pass

    def pay(self, *payments: bytes) -> None:
        self.wallet.sendall(framed(payments))


def start_forgetful_legacy(pool: Sequence[bytes], kept_ms: int) -> str:
    """Returns the address of a legacy node that hands over only those payments that are younger than this."""
    listener = socket.create_server((HOST, 0))

    def serve(link: socket.socket) -> None:
        with link, contextlib.suppress(OSError):
            link.sendall(framed([it for it in pool if int.from_bytes(it[:8], "big") > now() - kept_ms]))
            while link.recv(1 << 20):
                pass

    def accept() -> None:
        while True:
            threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"{HOST}:{listener.getsockname()[1]}"


def start_bridge(api: str, legacy: str) -> subprocess.Popen[bytes]:
    environment = {**os.environ, "NO_COLOR": "1"}
    return spawn(BRIDGE, "run", "--api", api, "--legacy", legacy, stderr=LOG.open("a"), env=environment)
