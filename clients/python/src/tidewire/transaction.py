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
# The version on a network that has an owner. After its terms come the payer's key and signature, and the sponsor's tail.
WITH_VOUCHER = 2
PAYER_SIZE, TAIL_SIZE = 96, 176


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
        digest = hashlib.sha256(self.raw).digest()
        if self.raw[0] == WITH_VOUCHER:
            digest = digest[:16] + self.raw[-4:] + digest[20:]
        return (self.raw[1:9] + digest).hex()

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
    def terms(self) -> bytes | None:
        """On a network that has an owner, what the payer has signed. A revocation, which is no payment, has none."""
        return self.payload[: -PAYER_SIZE - TAIL_SIZE] if self._is_endorsed else None

    @property
    def payer(self) -> bytes | None:
        """The public key that has signed the terms."""
        return self.raw[-PAYER_SIZE - TAIL_SIZE :][:32] if self._is_endorsed else None

    @property
    def _is_endorsed(self) -> bool:
        return self.raw[0] == WITH_VOUCHER and len(self.raw) >= self._payload_at + PAYER_SIZE + TAIL_SIZE

    @property
    def _payload_at(self) -> int:
        return HEADER.size + ID_SIZE * self.raw[HEADER.size - 1]
