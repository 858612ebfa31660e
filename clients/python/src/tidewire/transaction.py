"""The envelope around a payment."""

from __future__ import annotations

import hashlib
import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

HEADER = struct.Struct(">BQB")
ID_SIZE = 40
ID_PATTERN = re.compile("[0-9a-f]{80}")
PARENTS_MAX = 64
SIZE_MAX = 65_536


@dataclass(frozen=True)
class Transaction:
    """The bytes that nodes relay. The same bytes are the same transaction, however often they are sent."""

    raw: bytes

    def __post_init__(self) -> None:
        if not isinstance(self.raw, bytes):
            # Its owner may fill a buffer again.
            object.__setattr__(self, "raw", bytes(memoryview(self.raw)))
        if len(self.raw) > SIZE_MAX:
            raise ValueError(f"the transaction has {len(self.raw)} bytes, and the limit is {SIZE_MAX}")
        if len(self.raw) < HEADER.size or len(self.raw) < self._payload_at:
            raise ValueError("the transaction ends before its payload begins")

    @classmethod
    def wrap(cls, payload: bytes, parents: Sequence[str], now_ms: int) -> Transaction:
        """Stamps a payload with the time, or with its latest parent's stamp if that is later."""
        if len(parents) > PARENTS_MAX or not all(map(ID_PATTERN.fullmatch, parents)):
            raise ValueError(f"the parents must be a list of at most {PARENTS_MAX} IDs of 80 lower-case hex digits")
        created_ms = max([now_ms, *(int(parent[:16], 16) for parent in parents)])
        return cls(HEADER.pack(1, created_ms, len(parents)) + bytes.fromhex("".join(parents)) + payload)

    @cached_property
    def id(self) -> str:
        return self.raw[1:9].hex() + hashlib.sha256(self.raw).hexdigest()

    @property
    def created_ms(self) -> int:
        return int.from_bytes(self.raw[1:9], "big")

    @property
    def parents(self) -> list[str]:
        return [self.raw[at : at + ID_SIZE].hex() for at in range(HEADER.size, self._payload_at, ID_SIZE)]

    @property
    def payload(self) -> bytes:
        return self.raw[self._payload_at :]

    @property
    def _payload_at(self) -> int:
        return HEADER.size + ID_SIZE * self.raw[HEADER.size - 1]
