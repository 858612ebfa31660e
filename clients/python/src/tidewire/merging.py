"""A request costs as much as ten payments, so calls that find several under way to their sponsor share the next one."""

from __future__ import annotations

import itertools
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field

from . import forks
from .errors import NodeError
from .locks import Condition
from .sponsor import REQUEST_BYTES_MAX, REQUEST_DRAFTS_MAX, Endorsements, Sponsor

UNDER_WAY_MAX = 4


@dataclass(eq=False)
class Call:
    drafts: list[bytes]
    is_taken: bool = False
    answer: Future[Endorsements] = field(default_factory=Future)


class Merging:
    """One payer's requests to one sponsor. A caller that finds room sends for those that wait, so it needs no thread."""

    def __init__(self, sponsor: Sponsor) -> None:
        self._sponsor = sponsor
        self._after_fork()
        forks.watch(self)

    def _after_fork(self) -> None:
        self._changed = Condition()
        self._waiting: deque[Call] = deque()
        self._under_way = 0

    def endorse(self, drafts: list[bytes], sign: Callable[[bytes], bytes]) -> Endorsements:
        call = Call(drafts)
        with self._changed:
            self._waiting.append(call)
            self._changed.wait_for(lambda: call.is_taken or self._under_way < UNDER_WAY_MAX)
            calls = [] if call.is_taken else self._take(call)
        if calls:
            self._send(calls, sign)
        return call.answer.result()

    def _take(self, own: Call) -> list[Call]:
        """That call, and the oldest that fit beside it."""
        self._waiting.remove(own)
        calls, count, size = [own], len(own.drafts), size_of(own)
        while self._waiting:
            count, size = count + len(self._waiting[0].drafts), size + size_of(self._waiting[0])
            if count > REQUEST_DRAFTS_MAX or size > REQUEST_BYTES_MAX:
                break
            calls.append(self._waiting.popleft())
        for call in calls:
            call.is_taken = True
        self._under_way += 1
        self._changed.notify_all()
        return calls

    def _send(self, calls: list[Call], sign: Callable[[bytes], bytes]) -> None:
        failure: NodeError | None = NodeError(f"{self._sponsor.url}: the request was interrupted")
        try:
            answer = self._sponsor.endorse([draft for call in calls for draft in call.drafts], sign)
            results, failure = iter(answer.results), None
            for call in calls:
                call.answer.set_result(Endorsements(answer.time_ms, list(itertools.islice(results, len(call.drafts)))))
        except NodeError as error:
            failure = error
        finally:
            with self._changed:
                self._under_way -= 1
                # Those that wait would each wait as long for a silent sponsor.
                while failure and self._waiting:
                    calls.append(self._waiting.popleft())
                    calls[-1].is_taken = True
                self._changed.notify_all()
            for call in calls:
                if not call.answer.done():
                    call.answer.set_exception(failure or NodeError(f"{self._sponsor.url}: the request was interrupted"))


def size_of(call: Call) -> int:
    return sum(4 + len(it) for it in call.drafts)
