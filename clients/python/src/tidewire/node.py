"""One node's API: one request for each call, and no retries."""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from .dialler import Dialler
from .errors import NodeError
from .transaction import Transaction
from .voids import Void, as_voids

BATCH_MAX = 1000
TIMEOUT = 15.0
# A node may ask its peers three times, and then read all of its pool.
DIGEST_TIMEOUT = 60.0
# A node waits no longer for a request's body.
UPLOAD_TIME_MAX = 60.0
LIMIT_WAITS_MAX = 5
ANSWER_BYTES_MAX = 128 << 20
# Of an answer that may be very long, a part ends at either.
PART_BYTES, PART_TIME = 16 << 20, 2.0
SLOWEST_BYTES_PER_SECOND = 16_000

Json = dict[str, Any]
# It is given the answer's header `Tidewire-Node`.
OnName = Callable[[str | None], object] | None


@dataclass(frozen=True)
class Lookup:
    """What became of a payment. `unknown` means: ask again later, or elsewhere."""

    id: str
    state: Literal["held", "absent", "expired", "void", "unknown"]
    peers_asked: int | None
    peers_holding: int | None


@dataclass(frozen=True)
class Gap:
    """A range of stamps in which a node may lack something. `to_ms` is the one after the last, if there is a last."""

    from_ms: int
    to_ms: int | None

    def __contains__(self, created_ms: int) -> bool:
        return self.from_ms <= created_ms and (self.to_ms is None or created_ms < self.to_ms)


@dataclass(frozen=True)
class Digest:
    """`sha256` is of the 40-byte IDs, sorted and joined, of all that a node holds in a range and outside the `gaps`."""

    count: int
    sha256: str
    gaps: tuple[Gap, ...]
    voids: tuple[Void, ...] = field(default=(), compare=False)
    """Those that touch the range. Their payments are left out, so compare only digests with the same accounts and periods."""


class Node:
    """`address` is `HOST:PORT`, or the URL of a proxy in front of the node."""

    def __init__(self, address: str, token: str | None = None) -> None:
        self.url = (address if "://" in address else f"http://{address}").rstrip("/")
        if "@" in urllib.parse.urlsplit(self.url).netloc:
            raise ValueError("an address cannot have a user or a password; pass the token by itself")
        # As a file has it, with a byte order mark or a line end.
        self._token = token and token.removeprefix("\ufeff").strip()
        if self._token and not (self._token.isascii() and self._token.isprintable()):
            raise ValueError("a token must be one line of printable ASCII")
        self._dialler = Dialler()
        self._opener = urllib.request.build_opener(self._dialler)

    def __reduce__(self) -> tuple[object, ...]:
        """Its opener cannot be pickled, as `multiprocessing` would."""
        return type(self), (self.url, self._token)

    def status(self, timeout: float = TIMEOUT) -> Json:
        return self.request("/v1/status", "time_ms", timeout=timeout)

    def look_up(self, ids: Sequence[str], *, peers: bool = False) -> list[Lookup]:
        """With `peers`, the node also counts how many of its peers hold each. More than 1,000 IDs take several requests."""
        results = []
        for at in range(0, len(ids), BATCH_MAX):
            body = {"ids": ids[at : at + BATCH_MAX]}
            # One part can use up a customer's allowance, so to begin again would never get further.
            for waits_left in reversed(range(LIMIT_WAITS_MAX + 1 if at else 1)):
                try:
                    results += self.request("/v1/lookups", "results", {"peers": peers}, body)["results"]
                    break
                except NodeError as error:
                    if error.status != 429 or not waits_left:
                        raise
                    time.sleep(error.retry_after)
        return [Lookup(it["id"], it["state"], it.get("peers_asked"), it.get("peers_holding")) for it in results]

    def digest(self, from_ms: int, to_ms: int, *, gaps: bool = False, without: Iterable[Gap] = ()) -> Digest:
        """A node that may lack something there refuses, or with `gaps` leaves that out. It also leaves out the ranges `without`."""
        ranges = ",".join(f"{it.from_ms}-{'' if it.to_ms is None else it.to_ms}" for it in without)
        query = {"from_ms": from_ms, "to_ms": to_ms, "gaps": gaps or None, "except": ranges or None}
        answer = self.request("/v1/digest", "sha256", query, timeout=DIGEST_TIMEOUT)
        return Digest(answer["count"], answer["sha256"], as_gaps(answer.get("gaps", ())), as_voids(answer.get("voids", ())))

    def submit(
        self, batch: Sequence[Transaction], *, until_relayed: bool = False, tag: str | None = None, on_name: OnName = None
    ) -> list[Json]:
        """The node's answer to each, with its `code`. It waits for no parent. An OK that another `tag` has had says `taken`."""
        query = {"wait_for_parents": False, "until": "relayed" if until_relayed else None}
        return list(self.request("/v1/batches", "results", query, framed(batch), tag=tag, on_name=on_name)["results"])

    def begin_stream(self, until_relayed: bool, tag: str | None, timeout: float) -> http.client.HTTPConnection:
        """Sends the head of a request for a stream of submissions, on the terms of `submit`."""
        url = urllib.parse.urlsplit(self.url)
        headers = {"Content-Type": "application/octet-stream", "Transfer-Encoding": "chunked"}
        headers |= {"Tidewire-Submitter": tag} if tag else {}
        headers |= {"Authorization": f"Bearer {self._token}"} if self._token else {}
        connection, until = self._dialler.connection(url, timeout), "&until=relayed" if until_relayed else ""
        connection.putrequest("POST", f"{url.path}/v1/submissions?wait_for_parents=false{until}")
        for name, value in headers.items():
            connection.putheader(name, value)
        connection.endheaders()
        return connection

    def move_on(self) -> None:
        """Has the next connection begin with another of the name's addresses."""
        self._dialler.move_on()

    def request(
        self,
        path: str,
        expected: str,
        query: Mapping[str, object] | None = None,
        body: bytes | Json | None = None,
        timeout: float = TIMEOUT,
        *,
        tag: str | None = None,
        on_name: OnName = None,
    ) -> Json:
        """An answer without the member `expected` is not a node's, but that of a proxy or a wrong address."""
        text = self.download(path, query, body, timeout, tag=tag, on_name=on_name)
        with contextlib.suppress(ValueError):
            if isinstance(answer := json.loads(text), dict) and expected in answer:
                return answer
        raise NodeError(f"{self.url}: the answer is not a Tidewire node's")

    def download(
        self,
        path: str,
        query: Mapping[str, object] | None,
        body: bytes | Json | None,
        timeout: float = TIMEOUT,
        *,
        in_part: bool = False,
        tag: str | None = None,
        on_name: OnName = None,
    ) -> bytes:
        """The whole answer, or `in_part` its first lines. The timeout is of silence."""
        pairs = {
            name: json.dumps(it) if isinstance(it, bool) else it for name, it in (query or {}).items() if it is not None
        }
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        request = urllib.request.Request(f"{self.url}{path}?{urllib.parse.urlencode(pairs)}".rstrip("?"), data)
        request.add_header("Content-Type", "application/json" if isinstance(body, dict) else "application/octet-stream")
        if tag:
            request.add_header("Tidewire-Submitter", tag)
        if self._token:
            request.add_unredirected_header("Authorization", f"Bearer {self._token}")
        timeout += upload_time(len(data or b""))
        try:
            with self._opener.open(request, timeout=timeout) as response:
                if on_name:
                    on_name(response.headers["Tidewire-Node"])
                return read(response, in_part)
        except urllib.error.HTTPError as error:
            if error.code >= 500:
                self._dialler.move_on()
            raise self._refusal(error) from None
        except (OSError, http.client.HTTPException, ValueError) as error:
            self._dialler.move_on()
            raise NodeError(f"{self.url}: {error}") from error

    def _refusal(self, error: urllib.error.HTTPError) -> NodeError:
        with error:
            try:
                detail = json.load(error)["detail"]
            except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError):
                detail = error.reason
        seconds = error.headers.get("Retry-After", "")
        return NodeError(f"{self.url}: {error.code} {detail}", error.code, int(seconds) if seconds.isdecimal() else 0)


def framed(batch: Sequence[Transaction]) -> bytes:
    return b"".join([len(it.raw).to_bytes(4, "big") + it.raw for it in batch])


def upload_time(size: int) -> float:
    return min(size / SLOWEST_BYTES_PER_SECOND, UPLOAD_TIME_MAX)


def read(response: http.client.HTTPResponse, in_part: bool) -> bytes:
    answer, began = bytearray(), time.monotonic()
    while chunk := response.read1(1 << 16):
        answer += chunk
        if in_part and (len(answer) >= PART_BYTES or time.monotonic() - began >= PART_TIME):
            return bytes(answer[: answer.rfind(b"\n") + 1])
        if len(answer) > ANSWER_BYTES_MAX:
            raise ValueError("the answer is too long")
    if response.length:
        raise ValueError("the answer was cut short")
    return bytes(answer)


def as_gaps(ranges: Iterable[Json]) -> tuple[Gap, ...]:
    return tuple(Gap(it["from_ms"], it["to_ms"]) for it in ranges)


def as_nodes(nodes: Sequence[Node | str]) -> list[Node]:
    if isinstance(nodes, str) or not nodes:
        raise ValueError('give a list of one or more nodes, such as ["127.0.0.1:7401"]')
    return [Node(node) if isinstance(node, str) else node for node in nodes]


def nodes_from_environment() -> list[Node]:
    """The nodes in `TIDEWIRE_API`, with the token in `TIDEWIRE_API_TOKEN_FILE`, as for the `tidewire` command."""
    token_file = os.environ.get("TIDEWIRE_API_TOKEN_FILE")
    token = Path(token_file).read_text("utf-8-sig").strip() if token_file else None
    addresses = os.environ.get("TIDEWIRE_API", "").replace(",", " ").split() or ["127.0.0.1:7401"]
    return [Node(address, token) for address in addresses]
