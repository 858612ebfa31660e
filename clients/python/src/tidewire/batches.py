"""One request that submits, and how much it may carry."""

from __future__ import annotations

import time
from collections.abc import Iterable

from .errors import NodeError
from .node import BATCH_MAX, TIMEOUT, Json, Node
from .transaction import SIZE_MAX, Transaction

# Within what proxies allow by default.
BATCH_BYTES_MAX = 512 << 10


class Uplink:
    """Batches are small after one that has timed out, since the line may be thin, and grow while answers come soon."""

    def __init__(self) -> None:
        self._bytes_max = BATCH_BYTES_MAX

    def first_batch(self, transactions: Iterable[Transaction]) -> list[Transaction]:
        batch: list[Transaction] = []
        size = 0
        for transaction in transactions:
            size += len(transaction.raw)
            if len(batch) == BATCH_MAX or size > self._bytes_max:
                break
            batch.append(transaction)
        return batch

    def send(self, node: Node, batch: list[Transaction], until_relayed: bool, tag: str | None = None) -> list[Json]:
        """A limit that refuses the whole batch is the answer to each member."""
        began = time.monotonic()
        try:
            results = node.submit(batch, until_relayed=until_relayed, tag=tag)
        except NodeError as error:
            if error.status == 429:
                limit = {"retry_after_ms": 1000 * error.retry_after}
                return [{"code": "busy", "detail": str(error), "limit": limit}] * len(batch)
            if time.monotonic() - began >= TIMEOUT:
                self._bytes_max = SIZE_MAX
            raise
        if time.monotonic() - began < TIMEOUT / 2:
            self._bytes_max = min(2 * self._bytes_max, BATCH_BYTES_MAX)
        return results
