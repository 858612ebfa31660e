"""A payer's key, and what it signs on a network that has an owner."""

from __future__ import annotations

import hashlib
import re
from collections.abc import Sequence

from .transaction import HEAD, PAYER_SIZE, SIZE_MAX, TAIL_SIZE, WITH_VOUCHER, contents_of

Key = bytes | str


def as_key(key: Key, what: str, label: str = "") -> bytes:
    """No error shows it, since it may be a secret."""
    if isinstance(key, str):
        digits = re.fullmatch(f"\ufeff?\\s*{label}([0-9a-fA-F]{{64}})\\s*", key)
        key = bytes.fromhex(digits[1]) if digits else b""
    if len(raw := bytes(memoryview(key))) != 32:
        raise ValueError(f"{what} must be 32 bytes, or {label and f'`{label}` and '}64 hex digits")
    return raw


class Signer:
    """Signs for one network, whatever a sponsor says: the one of this name and this owner's public key.

    `secret` is 32 random bytes, or the text of a file from `tidewire key new`. It needs the extra `tidewire[signing]`.
    """

    def __init__(self, secret: Key, *, owner: Key, network: str = "kestrel") -> None:
        try:
            from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey  # type: ignore
        except ImportError as error:
            raise ImportError("signing needs the package `cryptography`; install `tidewire[signing]`") from error
        self._key = Ed25519PrivateKey.from_private_bytes(as_key(secret, "the secret key", "tidewire-secret-"))
        self.public_key: bytes = self._key.public_key().public_bytes_raw()
        self.network_id = hashlib.sha256(as_key(owner, "the owner's key") + network.encode()).digest()

    def draft(self, terms: bytes, parents: Sequence[str], now_ms: int) -> bytes:
        """A payment that lacks only its endorsement, stamped with the time or with its latest parent's stamp."""
        contents, parents_ms = contents_of(terms, parents)
        if (size := HEAD.size + len(contents) + PAYER_SIZE + TAIL_SIZE) > SIZE_MAX:
            raise ValueError(f"the transaction would have {size} bytes, and the limit is {SIZE_MAX}")
        signed = HEAD.pack(WITH_VOUCHER, max(now_ms, parents_ms)) + contents + self.public_key
        return signed + self._sign(b"tidewire payment 1", signed)

    def sign_request(self, sponsor: bytes, body: bytes) -> bytes:
        """The payer's word that it wants the sponsor with this key to endorse the drafts in that body."""
        return self._sign(b"tidewire request 1", sponsor + body)

    def _sign(self, context: bytes, message: bytes) -> bytes:
        signature: bytes = self._key.sign(context + b"\0" + self.network_id + message)
        return signature
