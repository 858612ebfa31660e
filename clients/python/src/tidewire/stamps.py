"""Equal payloads with equal parents and stamps would be one transaction, so each is stamped a millisecond after the last."""

import threading
import time

from .recent import Recent
from .transaction import Transaction

REMEMBERED_MAX = 200_000
# Beyond this lead over the clock, each takes its millisecond.
LEAD_MAX_MS = 500
# An earlier stamp that is further ahead was made by a clock that has since been put right.
CLOCK_ERROR_MAX_MS = 120_000


class Stamps:
    def __init__(self) -> None:
        # By a hash of the contents. A collision only costs a millisecond.
        self._last_ms: Recent[int, int] = Recent(REMEMBERED_MAX)
        # A signal's handler may pay while its own thread is stamping.
        self._lock = threading.RLock()
        self._stamping: bytes | None = None

    def stamp(self, draft: Transaction, now_ms: int) -> Transaction:
        """The draft's own stamp is the earliest that its parents allow."""
        contents, earliest_ms = draft.raw[9:], max(now_ms, draft.created_ms)
        with self._lock:
            if (interrupted := self._stamping) == contents:
                raise RuntimeError("a signal's handler cannot submit the very payload whose `submit` it has interrupted")
            try:
                self._stamping = contents
                lead_ms = (self._last_ms.get(hash(contents)) or 0) + 1 - earliest_ms
                lead_ms = lead_ms if 0 < lead_ms < CLOCK_ERROR_MAX_MS else 0
                self._last_ms.set(hash(contents), earliest_ms + lead_ms)
            finally:
                self._stamping = interrupted
            if lead_ms > LEAD_MAX_MS:
                time.sleep(0.001)
        return Transaction(draft.raw[:1] + (earliest_ms + lead_ms).to_bytes(8, "big") + contents)
