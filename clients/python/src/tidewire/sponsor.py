"""One sponsor's API: one request for each call, and no retries."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from .errors import NodeError
from .node import Json, Node
from .transaction import TAIL_SIZE, Transaction

REQUEST_BYTES_MAX, REQUEST_DRAFTS_MAX = 128 << 10, 1000
TIMEOUT = 5.0


@dataclass(frozen=True)
class Endorsements:
    """For each draft, its transaction or else the sponsor's answer, with its `code`."""

    time_ms: int
    results: list[Transaction | Json]


class Sponsor:
    """`address` and `token` are as for a `Node`. Without a token, each payer signs its own requests."""

    def __init__(self, address: str, token: str | None = None) -> None:
        self._server, self._has_token = Node(address, token), bool(token)
        self.url = self._server.url

    def status(self) -> Json:
        """Its `key`, its `network_id` and its `time_ms`."""
        return self._server.request("/v1/sponsor", "network_id", timeout=TIMEOUT)

    def endorse(self, drafts: Sequence[bytes], sign: Callable[[bytes], bytes] | None = None) -> Endorsements:
        """Up to 128 KiB of them. With a token they may be any payers'. Otherwise `sign` is given the request's body."""
        body = b"".join(len(it).to_bytes(4, "big") + it for it in drafts)
        query = {"signature": sign(body).hex()} if sign and not self._has_token else None
        answer = self._server.request("/v1/endorsements", "results", query, body, TIMEOUT)
        try:
            return Endorsements(answer["time_ms"], [joined(*it) for it in zip(drafts, answer["results"], strict=True)])
        except (ValueError, LookupError, TypeError) as error:
            raise NodeError(f"{self.url}: the answer is not a sponsor's") from error


def joined(draft: bytes, result: Json) -> Transaction | Json:
    if result["code"] != "endorsed":
        return result
    if len(tail := bytes.fromhex(result["tail"])) != TAIL_SIZE:
        raise ValueError("that is no endorsement")
    return Transaction(draft + tail)
