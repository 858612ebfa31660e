"""What has been submitted lately, so that a chain can be sent again when the node that accepted it has died."""

from __future__ import annotations

import contextlib
import logging
import threading
import time
from collections import OrderedDict
from collections.abc import Iterable
from pathlib import Path

from .transaction import ID_PATTERN, Transaction

log = logging.getLogger("tidewire")

MEMORY_BYTES_MAX = 64 << 20
# What a kept transaction takes beside its bytes.
ENTRY_BYTES = 400
FILE_LIFE = 600.0


class Outbox:
    """Keeps the newest 64 MiB in memory. With a `folder`, it also keeps each for ten minutes there, for later runs."""

    def __init__(self, folder: Path | str | None = None) -> None:
        self._folder = Path(folder).expanduser() if folder else None
        self._kept: OrderedDict[str, Transaction] = OrderedDict()
        self._bytes = 0
        self._clean_at = 0.0
        self._lock = threading.Lock()

    def keep(self, transaction: Transaction) -> None:
        with self._lock:
            if transaction.id not in self._kept:
                self._kept[transaction.id] = transaction
                self._bytes += len(transaction.raw) + ENTRY_BYTES
            while self._bytes > MEMORY_BYTES_MAX:
                self._bytes -= len(self._kept.popitem(last=False)[1].raw) + ENTRY_BYTES
        if self._folder:
            try:
                self._write(self._folder, transaction)
            except OSError as error:
                log.warning("%s cannot be kept, so a later run cannot send it again: %s", transaction.id, error)

    def chains(self, ids: Iterable[str]) -> list[Transaction]:
        """These transactions and their ancestors, as far as they are kept, parents first."""
        chain, seen = [], set()
        stack: list[str | Transaction] = list(ids)
        while stack:
            item = stack.pop()
            if isinstance(item, Transaction):
                chain.append(item)
            elif item not in seen:
                seen.add(item)
                if transaction := self._kept.get(item) or self._read(item):
                    stack += [transaction, *transaction.parents]
        return chain

    def _write(self, folder: Path, transaction: Transaction) -> None:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        (folder / transaction.id).write_bytes(transaction.raw)
        if time.monotonic() >= self._clean_at:
            self._clean_at = time.monotonic() + FILE_LIFE / 10
            for path in folder.iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if ID_PATTERN.fullmatch(path.name) and path.stat().st_mtime < time.time() - FILE_LIFE:
                        path.unlink()

    def _read(self, id: str) -> Transaction | None:
        if self._folder and ID_PATTERN.fullmatch(id):
            with contextlib.suppress(OSError, ValueError):
                transaction = Transaction((self._folder / id).read_bytes())
                # A file that a crash has cut short would be another transaction.
                return transaction if transaction.id == id else None
        return None
