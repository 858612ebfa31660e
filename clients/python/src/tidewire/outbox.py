"""What has been submitted lately, so that a chain can be sent again when the node that accepted it has died.

What is on its way can still be rejected, and must then never be sent. So its file is only a draft. Another process takes a
draft by renaming it, and its writer withdraws it by removing it. Only one of the two can succeed.
"""

from __future__ import annotations

import contextlib
import logging
import os
import threading
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Collection
from pathlib import Path

from . import forks
from .transaction import ID_PATTERN, Transaction

log = logging.getLogger("tidewire")

MEMORY_BYTES_MAX = 64 << 20
# What a kept transaction takes beside its bytes.
ENTRY_BYTES = 400
FILE_LIFE = 600.0
DRAFT = ".draft"


class Outbox:
    """Keeps the newest 64 MiB in memory. With a `folder`, it also keeps each for ten minutes there, for later runs."""

    def __init__(self, folder: Path | str | None = None) -> None:
        self._folder = Path(folder).expanduser() if folder else None
        self._kept: OrderedDict[str, Transaction] = OrderedDict()
        self._bytes = 0
        self._clean_at = 0.0
        self._unconfirmed: set[str] = set()
        self._drafts: dict[str, Path] = {}
        self._lock = threading.Lock()
        forks.watch(self)

    def _after_fork(self) -> None:
        self._lock, self._drafts = threading.Lock(), {}

    def draft(self, transaction: Transaction) -> None:
        """Leaves it for a later run, in case this one is killed before it has a result."""
        if self._folder and (path := self._save_draft(transaction)):
            self._drafts[transaction.id] = path

    def withdraw(self, id: str) -> bool:
        """Removes its draft. Returns whether it is sure that no other process has taken that."""
        try:
            if path := self._drafts.pop(id, None):
                path.unlink()
        except OSError:
            return False
        return True

    def keep(self, transaction: Transaction, *, is_unconfirmed: bool = False) -> None:
        id = transaction.id
        with self._lock:
            if id not in self._kept:
                self._kept[id] = transaction
                self._bytes += len(transaction.raw) + ENTRY_BYTES
            if is_unconfirmed:
                self._unconfirmed.add(id)
            else:
                self._unconfirmed.discard(id)
            while self._bytes > MEMORY_BYTES_MAX:
                _, oldest = self._kept.popitem(last=False)
                self._bytes -= len(oldest.raw) + ENTRY_BYTES
                self._unconfirmed.discard(oldest.id)
        # A kill must not leave a part under the final name. If the draft is gone, another process has renamed it.
        if self._folder and (path := self._drafts.pop(id, None) or self._save_draft(transaction)):
            with contextlib.suppress(OSError):
                path.replace(path.with_name(id))

    def is_unconfirmed(self, id: str) -> bool:
        """Whether it is kept, and no second node is known to have it."""
        return id in self._unconfirmed

    def note_confirmed(self, id: str) -> None:
        self._unconfirmed.discard(id)

    def nearest(
        self, ids: Collection[str], bytes_max: int | None, is_wanted: Callable[[str], bool]
    ) -> tuple[list[Transaction], set[str]]:
        """These and about so many bytes of their nearest ancestors, parents first; and the kept parents that are left out."""
        chosen: dict[str, Transaction] = {}
        left_out, size, queue = set(), 0, deque((id, True) for id in ids)
        while queue:
            id, is_named = queue.popleft()
            if id in chosen or not is_wanted(id) or not (transaction := self._kept.get(id) or self._read(id)):
                continue
            if is_named or bytes_max is None or size < bytes_max:
                size += 0 if is_named else len(transaction.raw) + ENTRY_BYTES
                chosen[id] = transaction
                queue.extend((parent, False) for parent in transaction.parents)
            else:
                left_out.add(id)
        chain = []
        stack: list[str | Transaction] = list(ids)
        while stack:
            item = stack.pop()
            if isinstance(item, Transaction):
                chain.append(item)
            elif transaction := chosen.pop(item, None):
                stack += [transaction, *transaction.parents]
        return chain, left_out

    def _save_draft(self, transaction: Transaction) -> Path | None:
        if self._folder:
            try:
                self._write(self._folder, name := transaction.id + DRAFT, transaction)
                return self._folder / name
            except OSError as error:
                log.warning("%s cannot be kept, so a later run cannot send it again: %s", transaction.id, error)
        return None

    def _write(self, folder: Path, name: str, transaction: Transaction) -> None:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if time.monotonic() >= self._clean_at:
            self._clean_at = time.monotonic() + FILE_LIFE / 10
            for path in folder.iterdir():
                with contextlib.suppress(OSError):
                    is_ours = ID_PATTERN.fullmatch(path.name.removesuffix(DRAFT))
                    if is_ours and path.stat().st_mtime < time.time() - FILE_LIFE:
                        path.unlink()
        (folder / name).write_bytes(transaction.raw)

    def _read(self, id: str) -> Transaction | None:
        if self._folder and ID_PATTERN.fullmatch(id):
            if id not in self._drafts and not os.path.exists(self._folder / id):
                with contextlib.suppress(OSError):
                    (self._folder / (id + DRAFT)).rename(self._folder / id)
            with contextlib.suppress(OSError, ValueError):
                transaction = Transaction((self._folder / id).read_bytes())
                # A file that a crash has cut short would be another transaction.
                return transaction if transaction.id == id else None
        return None
