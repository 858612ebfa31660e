"""A payment's future, which a signal's handler can wait for.

A handler runs on the thread that it interrupts, and that may hold a `Future`'s lock. So a submission has none.
"""

from __future__ import annotations

import concurrent.futures
import logging
import os
import queue
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from .errors import Unconfirmed, Voided
from .sentinel import sentinel
from .transaction import Transaction
from .waiters import Waiters

log = logging.getLogger("tidewire")

Reaction = Callable[["Submission"], object]


class Submission(Future[str]):
    """A payment on its way. Its `id` can be a parent at once.

    `result()` waits for it and returns the ID, or raises `Rejected`, `Unconfirmed`, `Outdated` or `Voided`. Callbacks run one after
    another, on a thread that sends nothing, so they may submit and wait.

    If another client has made the very same bytes first, it is stamped anew, and `id` and `transaction` change before the
    result. The earlier ID is still good as a parent.
    """

    # All that the standard library reads of a `Future`, with `_exception`.
    _condition: Any = property(Waiters)
    _waiters: Any = property(Waiters)
    _state: Any = property(lambda self: "FINISHED" if Waiters(self).seems_done() else "RUNNING")
    _result: Any = property(lambda self: self.id)

    def __init__(self, transaction: Transaction, dispatch: Callable[[Callable[[], object]], None]) -> None:
        self.transaction = transaction
        self.id = transaction.id
        self._dispatch = dispatch
        self._exception: BaseException | None = None
        self._is_done = False
        # Each is called once it is done, by whichever thread takes it out.
        self._reactions: dict[Reaction, bool] = {}

    def cancel(self) -> bool:
        return False

    def cancelled(self) -> bool:
        return False

    def running(self) -> bool:
        return not self._is_done

    def done(self) -> bool:
        return self._is_done

    def result(self, timeout: float | None = None) -> str:
        if error := self.exception(timeout):
            raise error
        return self.id

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self._is_done:
            self._wait(timeout)
        if self._exception:
            sentinel.note_heeded(self.id)
        return self._exception

    def add_done_callback(self, fn: Callable[[Future[str]], object]) -> None:
        def call() -> None:
            try:
                fn(self)
            except Exception:
                log.exception("a submission's callback has failed")

        self._react(lambda _: self._dispatch(call))

    def _wait(self, timeout: float | None) -> None:
        ended: queue.SimpleQueue[Submission] = queue.SimpleQueue()
        self._react(ended.put)
        try:
            ended.get(timeout=None if timeout is None else max(timeout, 0))
        except queue.Empty:
            self._forget(ended.put)
            raise concurrent.futures.TimeoutError from None

    def _react(self, reaction: Reaction) -> None:
        self._reactions[reaction] = True
        if self._is_done and self._forget(reaction):
            reaction(self)

    def _forget(self, reaction: Reaction) -> bool:
        """Returns whether this call has taken it out."""
        return self._reactions.pop(reaction, False)

    def _end(self, error: Exception | None) -> None:
        """It never waits."""
        if error and isinstance(error, Unconfirmed | Voided):
            error.transaction = self.transaction
        self._exception, self._is_done = error, True
        for reaction in self._reactions.copy() if self._reactions else ():
            if self._forget(reaction):
                reaction(self)

    def _leave_to_the_parent_process(self) -> None:
        """After a fork, its callbacks are the other process's."""
        self._reactions = {}
        self._end(Unconfirmed(f"{self.id} is being sent by process {os.getppid()}, which has its result"))
