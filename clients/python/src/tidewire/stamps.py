"""Equal payloads with equal parents and stamps would be one transaction, so each is stamped a millisecond after the last."""

import threading
import time

from .recent import Recent
from .transaction import COUNT_AT, HEAD, Transaction

REMEMBERED_MAX = 200_000
# Beyond this lead over the clock, each takes its millisecond.
LEAD_MAX_MS = 500
# An earlier stamp that is further ahead was made by a clock that has since been put right.
CLOCK_ERROR_MAX_MS = 120_000
# It bounds the parents' stamps that are kept: five times what nodes allow by default.
AHEAD_MAX_MS = 600_000
STUCK_AFTER = 5.0


class Stamps:
    def __init__(self) -> None:
        # By a hash of the contents. A collision only costs a millisecond.
        self._last_ms: Recent[int, int] = Recent(REMEMBERED_MAX)
        # By the latest parent's stamp: the last stamp that was ahead of the clock, and so could be made again.
        self._ahead: dict[int, int] = {}
        # What that was when stamps may last have been forgotten. New ones lie beyond it.
        self._floors: dict[int, int] = {}
        self._count = 0
        # A signal's handler may pay while its own thread is stamping.
        self._lock = threading.RLock()
        self._stamping: bytes | None = None

    def stamp(self, contents: bytes, parents_ms: int, now_ms: int) -> Transaction:
        """The first two are from `contents_of`."""
        stamp_ms = earliest_ms = max(now_ms, parents_ms)
        key, lead_ms = hash(contents), 0
        with self._lock:
            if (interrupted := self._stamping) == contents:
                raise RuntimeError("a signal's handler cannot submit the very payload whose `submit` it has interrupted")
            try:
                self._stamping = contents
                if (last_ms := self._last_ms.get(key)) or self._floors:
                    lead_ms = lead_beyond(last_ms, earliest_ms)
                    stamp_ms += max(lead_ms, lead_beyond(self._floors.get(parents_ms), earliest_ms))
                self._last_ms.set(key, stamp_ms)
                self._note_lead(parents_ms, stamp_ms, now_ms)
            finally:
                self._stamping = interrupted
            if lead_ms > LEAD_MAX_MS:
                time.sleep(0.001)
        return Transaction(HEAD.pack(1, stamp_ms) + contents)

    def restamp_unless_stuck(self, earlier: Transaction, now_ms: int) -> Transaction | None:
        """For the sender. A signal's handler may be waiting for that, on a thread that was stamping."""
        if not self._lock.acquire(timeout=STUCK_AFTER):
            return None
        try:
            return self.stamp(earlier.raw[COUNT_AT:], earlier.created_ms, now_ms)
        finally:
            self._lock.release()

    def _note_lead(self, parents_ms: int, stamp_ms: int, now_ms: int) -> None:
        if 0 < stamp_ms - now_ms <= AHEAD_MAX_MS:
            self._ahead[parents_ms] = max(stamp_ms, self._ahead.get(parents_ms, 0))
        self._count += 1
        if self._count % (REMEMBERED_MAX // 2) == 0:
            self._floors = {key: it for key, it in self._ahead.copy().items() if it >= now_ms}
            self._ahead = self._floors.copy()


def lead_beyond(last_ms: int | None, earliest_ms: int) -> int:
    lead_ms = (last_ms or 0) + 1 - earliest_ms
    return lead_ms if 0 < lead_ms < CLOCK_ERROR_MAX_MS else 0
