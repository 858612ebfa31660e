"""A payment's future, which a signal's handler can wait for.

A handler runs on the thread that it interrupts, and that may hold a `Future`'s lock. So a submission keeps its result outside
that, and its own methods take no lock. Only `concurrent.futures.wait` and `as_completed` go by the `Future`. If one of those
is at work on it, another thread than the sender tells it the result.
"""

from __future__ import annotations

import concurrent.futures
import contextlib
import logging
import os
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future

from .errors import Unconfirmed, Voided
from .locks import Condition
from .sentinel import sentinel
from .transaction import Transaction

log = logging.getLogger("tidewire")

NOTIFIER, NOTIFIER_LIFE = "tidewire-notifier", 0.5


class Submission(Future[str]):
    """A payment on its way. Its `id` can be a parent at once.

    `result()` waits for it and returns the ID, or raises `Rejected`, `Unconfirmed`, `Outdated` or `Voided`. Callbacks run one after
    another, on a thread that sends nothing, so they may submit and wait.

    If another client has made the very same bytes first, it is stamped anew, and `id` and `transaction` change before the
    result. The earlier ID is still good as a parent.
    """

    def __init__(self, transaction: Transaction, dispatch: Callable[[Callable[[], object]], None]) -> None:
        super().__init__()
        self._condition = Condition()
        self.transaction = transaction
        self.id = transaction.id
        self._dispatch = dispatch
        self._error: Exception | None = None
        self._is_done = False
        # Each is called once it is done, by whichever thread takes it out.
        self._reactions: dict[Callable[[], object], bool] = {}
        self.set_running_or_notify_cancel()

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
        self._wait(timeout)
        if self._error:
            sentinel.note_heeded(self.id)
        return self._error

    def add_done_callback(self, fn: Callable[[Future[str]], object]) -> None:
        def call() -> None:
            try:
                fn(self)
            except Exception:
                log.exception("a submission's callback has failed")

        self._react(lambda: self._dispatch(call))

    def _wait(self, timeout: float | None) -> None:
        if not self._is_done:
            (gate := threading.Lock()).acquire()
            self._react(gate.release)
            if not gate.acquire(timeout=-1 if timeout is None else max(timeout, 0)):
                self._forget(gate.release)
                raise concurrent.futures.TimeoutError

    def _react(self, reaction: Callable[[], object]) -> None:
        self._reactions[reaction] = True
        if self._is_done and self._forget(reaction):
            reaction()

    def _forget(self, reaction: Callable[[], object]) -> bool:
        """Returns whether this call has taken it out."""
        return self._reactions.pop(reaction, False)

    def _end(self, error: Exception | None) -> bool:
        """It never waits. Returns whether the `Future` has been told too."""
        if isinstance(error, Unconfirmed | Voided):
            error.transaction = self.transaction
        self._error, self._is_done = error, True
        is_told = False
        if self._condition.acquire(blocking=False):
            # A waiter has locks too.
            if is_told := not self._waiters:
                self._tell_the_future()
            self._condition.release()
        for reaction in self._reactions.copy():
            if self._forget(reaction):
                reaction()
        return is_told

    def _tell_the_future(self) -> None:
        if self._error:
            self.set_exception(self._error)
        else:
            self.set_result(self.id)

    def _leave_to_the_parent_process(self) -> None:
        """After a fork, its lock and its callbacks are the other process's."""
        Future.__init__(self)
        self._reactions = {}
        self._end(Unconfirmed(f"{self.id} is being sent by process {os.getppid()}, which has its result"))


class Notifier:
    """Tells futures their results where that may have to wait. Only a sender calls it. Its thread lasts while there is work."""

    def __init__(self) -> None:
        self._changed, self._is_running = threading.Condition(), False
        self._due: deque[Submission] = deque()

    def tell(self, submission: Submission) -> None:
        with self._changed:
            # No thread can be started while the program ends.
            with contextlib.suppress(RuntimeError):
                if not self._is_running:
                    threading.Thread(target=self._run, name=NOTIFIER, daemon=True).start()
                    self._is_running = True
            if self._is_running:
                self._due.append(submission)
                self._changed.notify()
                return
        submission._tell_the_future()

    def _run(self) -> None:
        while True:
            with self._changed:
                if not self._changed.wait_for(lambda: self._due, NOTIFIER_LIFE):
                    self._is_running = False
                    return
                submission = self._due.popleft()
            submission._tell_the_future()
