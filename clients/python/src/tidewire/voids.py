"""What a network that has an owner says of grants that have ended early."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Void:
    """An account's payments with stamps from `from_ms` up to `to_ms`. They spread no further, so ledgers may differ in them."""

    account: int
    from_ms: int
    to_ms: int
    cause: str
    """`revoked`, or `overlap` if a voucher was used twice."""

    def covers(self, id: str) -> bool:
        return int(id[48:52], 16) == self.account and self.from_ms <= int(id[:16], 16) < self.to_ms


def as_voids(named: Iterable[dict[str, Any]]) -> tuple[Void, ...]:
    return tuple(Void(it["account"], it["from_ms"], it["to_ms"], it["cause"]) for it in named)
