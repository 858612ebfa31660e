"""An owner, its sponsors as real processes, and drafts for them.

The usual payer is the neutral point, whose one signature fits any message under ZIP 215. So nothing has to be signed.
"""

import http.client
import json
import os
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import BINARY, ROOT, framed, free_address, need, now, spawn, until

TOKEN = "the-token-of-the-shop"
NEUTRAL = bytes([1]) + bytes(31)
SHOP = f'[shop]\ntoken = "{TOKEN}"\nper-minute = 100_000_000\ntotal-per-minute = 100_000_000\n'


def tidewire(*words: object) -> str:
    return subprocess.run([BINARY, *map(str, words)], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


OWNER_KEY = ROOT / "owner.key"
OWNER = tidewire("key", "new", OWNER_KEY)


def draft(stamp_ms: int, size: int = 24) -> bytes:
    return struct.pack(">BQB", 2, stamp_ms, 0) + os.urandom(size) + NEUTRAL + NEUTRAL + bytes(32)


def units_of(payment: bytes) -> set[tuple[int, int, int]]:
    """Each is an account, a slice and a unit."""
    account, offset = struct.unpack(">HH", payment[-4:])
    slice_number = int.from_bytes(payment[1:9], "big") // 64
    return {(account, slice_number, offset + it) for it in range(-(-len(payment) // 16))}


class Sponsor:
    """It has a new book, and a grant for that."""

    def __init__(self, name: str, customers: str = SHOP, rate: str = "2MB") -> None:
        self.book, self.grants, self.customers, self.log = (
            ROOT / f"{name}.{it}" for it in ("book", "grants", "toml", "log")
        )
        self.key = tidewire("sponsor", "init", self.book)
        granted = ["--sponsor", self.key, "--rate", rate, "--from", "2020-01-01T00:00:00Z", "--for", "80years"]
        self.grants.write_text(tidewire("grant", "--owner-key", OWNER_KEY, *granted))
        self.customers.write_text(customers)
        self.address, self.metrics, self.environment = free_address(), free_address(), dict(os.environ)

    def launch(self, api: str) -> "subprocess.Popen[bytes]":
        files = ["--book", self.book, "--grants", self.grants, "--customers", self.customers]
        places = [
            *(f"--api={it}" for it in api.split(",")),
            "--serve",
            self.address,
            "--metrics",
            self.metrics,
            "--patience",
            "0s",
        ]
        with Path(self.log).open("a") as log:
            self.process = spawn(BINARY, "sponsor", *files, *places, env=self.environment, stderr=log)
        return self.process

    def start(self, api: str) -> "Sponsor":
        process = self.launch(api)
        until(lambda: process.poll() is not None or self.ask("/healthz")[0] == 200, step=0.005)
        need(self.ask("/healthz")[0] == 200, f"a sponsor did not start: {self.log.read_text()}")
        return self

    def kill(self) -> None:
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()

    def ask(self, path: str, body: bytes | None = None, token: str | None = TOKEN) -> tuple[int | None, bytes]:
        """The status, or None if there is no answer, and the body."""
        connection = http.client.HTTPConnection(self.metrics if path == "/metrics" else self.address, timeout=30)
        try:
            connection.request(
                "POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"} if token else {}
            )
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return None, b"{}"
        finally:
            connection.close()

    def time_ms(self) -> int | None:
        time_ms: int | None = json.loads(self.ask("/v1/sponsor")[1]).get("time_ms")
        return time_ms

    def one_payment(self) -> bytes:
        """A sponsor that has just started endorses only stamps that lie ahead."""
        for _ in range(300):
            if payments := self.endorse([draft(now() + 1500)]):
                return payments[0]
            time.sleep(0.1)
        raise TimeoutError("the sponsor endorses nothing")

    def endorse(self, drafts: list[bytes]) -> list[bytes]:
        """The payments of those that it endorses."""
        results: list[dict[str, Any]] = json.loads(self.ask("/v1/endorsements", framed(drafts))[1]).get("results", [])
        return [
            it + bytes.fromhex(answer["tail"]) for it, answer in zip(drafts, results, strict=False) if "tail" in answer
        ]
