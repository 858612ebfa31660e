"""The envelope around a payment."""

from __future__ import annotations

import hashlib
import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass, field

# The version and the stamp. The number of parents follows.
HEAD = struct.Struct(">BQ")
COUNT_AT, HEADER_SIZE = HEAD.size, HEAD.size + 1
ID_SIZE = 40
ID_PATTERN = re.compile("[0-9a-f]{80}")
PARENTS_MAX = 64
SIZE_MAX = 65_536
# The version on a network that has an owner. After its terms come the payer's key and signature, and the sponsor's tail.
WITH_VOUCHER = 2
PAYER_SIZE, TAIL_SIZE = 96, 176


@dataclass(frozen=True, init=False)
class Transaction:
    """The bytes that nodes relay. The same bytes are the same transaction, however often they are sent."""

    raw: bytes
    id: str = field(init=False, repr=False, compare=False)

    def __init__(self, raw: bytes) -> None:
        if not isinstance(raw, bytes):
            # Its owner may fill a buffer again.
            raw = bytes(memoryview(raw))
        if (size := len(raw)) > SIZE_MAX:
            raise too_long(size)
        if size < HEADER_SIZE or size < HEADER_SIZE + ID_SIZE * raw[COUNT_AT]:
            raise ValueError("the transaction ends before its payload begins")
        digest = hashlib.sha256(raw).digest()
        if raw[0] == WITH_VOUCHER:
            digest = digest[:16] + raw[-4:] + digest[20:]
        fields = self.__dict__
        fields["raw"], fields["id"] = raw, (raw[1:COUNT_AT] + digest).hex()

    @classmethod
    def wrap(cls, payload: bytes, parents: Sequence[str], now_ms: int) -> Transaction:
        """Stamps a payload with the time, or with its latest parent's stamp if that is later."""
        contents, parents_ms = contents_of(payload, parents)
        return cls(HEAD.pack(1, max(now_ms, parents_ms)) + contents)

    @property
    def created_ms(self) -> int:
        created_ms: int = HEAD.unpack_from(self.raw)[1]
        return created_ms

    @property
    def parents(self) -> list[str]:
        # That puts a blank behind each ID.
        return self.raw[HEADER_SIZE : self._payload_at].hex(" ", ID_SIZE).split() if self.raw[COUNT_AT] else []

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
        return HEADER_SIZE + ID_SIZE * self.raw[COUNT_AT]


def contents_of(payload: bytes, parents: Sequence[str]) -> tuple[bytes, int]:
    """All that follows the stamp, and the earliest stamp that the parents allow."""
    if len(parents) == 0:
        contents, parents_ms = b"\0" + payload, 0
    else:
        contents, parents_ms = named(parents) + payload, int(max(parents)[:16], 16)
    if len(contents) > SIZE_MAX - COUNT_AT:
        raise too_long(COUNT_AT + len(contents))
    return contents, parents_ms


def named(parents: Sequence[str]) -> bytes:
    """Their number and their IDs. A pattern would take longer to check those."""
    text = f"{len(parents):02x}{''.join(parents)}"
    try:
        if len(parents) <= PARENTS_MAX and set(map(len, parents)) == {2 * ID_SIZE} and (raw := bytes.fromhex(text)).hex() == text:
            return raw
    except ValueError:
        pass
    raise ValueError(f"the parents must be a list of at most {PARENTS_MAX} IDs of 80 lower-case hex digits")


def too_long(size: int) -> ValueError:
    return ValueError(f"the transaction has {size} bytes, and the limit is {SIZE_MAX}")
