"""What `concurrent.futures.wait` and `as_completed` find in a submission, in the place of a `Future`'s lock and its list of waiters.

They lock each future, read its state, and give it a waiter, which has locks too. A signal's handler may interrupt that and wait
for payments, so the sender must need none of those locks. Instead, a submission seems unfinished to a thread for as long as that
takes it to be locked, and each waiter is told by the very thread that waits.
"""

from __future__ import annotations

import contextlib
import queue
import threading
import time
import weakref
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .submission import Submission


class Waiters:
    def __init__(self, submission: Submission) -> None:
        self._submission = submission
        # The threads to which it seems unfinished, each as often as it has locked it.
        self._lookers: list[int] = vars(submission).setdefault("_lookers", [])

    def seems_done(self) -> bool:
        return self._submission.done() and threading.get_ident() not in self._lookers

    def acquire(self) -> None:
        if not self.seems_done():
            self._lookers.append(threading.get_ident())

    def release(self, *_: object) -> None:
        if threading.get_ident() in self._lookers:
            self._lookers.remove(threading.get_ident())

    __enter__, __exit__ = acquire, release

    def append(self, waiter: Any) -> None:
        if not isinstance(waiter.event, Inbox):
            waiter.event = Inbox(waiter)
        if not self.seems_done():
            self._submission._react(waiter.event.ended.put)

    def remove(self, waiter: Any) -> None:
        self._submission._forget(waiter.event.ended.put)


class Inbox:
    """A waiter's event. Futures of other kinds set it as usual."""

    def __init__(self, waiter: Any) -> None:
        self.ended: queue.SimpleQueue[Submission | None] = queue.SimpleQueue()
        self._waiter, self._is_set = weakref.proxy(waiter), False

    def set(self) -> None:
        self._is_set = True
        self.ended.put(None)

    def clear(self) -> None:
        self._is_set = False

    def wait(self, timeout: float | None) -> bool:
        began = time.monotonic()
        with contextlib.suppress(queue.Empty):
            while True:
                left = None if timeout is None else max(began + timeout - time.monotonic(), 0)
                if submission := self.ended.get(not self._is_set, left):
                    (self._waiter.add_exception if submission._exception else self._waiter.add_result)(submission)
        return self._is_set
