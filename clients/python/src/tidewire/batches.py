"""How a batch gets to a node: how much it may carry, and whether it goes on a stream or in a request of its own."""

from __future__ import annotations

import contextlib
import queue
import threading
import time
from collections.abc import Callable, Iterable
from functools import partial

from .errors import NodeError
from .holders import Holder, moment
from .node import BATCH_MAX, TIMEOUT, Json, Node, OnName, upload_time
from .stream import OPEN_TIMEOUT, Stream
from .transaction import SIZE_MAX, Transaction

# Within what proxies allow by default.
BATCH_BYTES_MAX = 512 << 10
# So many batches in a row, each begun within a second of the last, are worth a stream. A longer gap ends it.
BATCHES_MIN, GAP_MAX = 4, 1.0
# After a stream that could not be opened.
RETRY_AFTER = 60.0
# After one that has stalled, as some proxies have them do once a write blocks.
RETRY_AFTER_A_STALL = 6 * 3600.0
# If a short question then has no answer in this time, it was the node that was silent.
SILENT_AFTER = 3.0
# A stream answers each transaction as it comes, and not each batch.
STREAM_TIMEOUT = TIMEOUT + upload_time(SIZE_MAX)
# The batches under way on it. Their answers fit in what a node keeps unread, so one thread can both write and read.
WINDOW_MAX = 4
# A slower answer may mean that the line is full, and then each batch would only wait behind the others.
PROMPT_WITHIN = 1.0

# A node, whether it is to wait for receipts, and the submitter's tag. One that names a batch's members is of no use on a stream.
Terms = tuple[Node, bool, str | None]


class Uplink:
    """Batches are small after one that has timed out, since the line may be thin, and grow while answers come soon."""

    def __init__(self) -> None:
        self._bytes_max = BATCH_BYTES_MAX
        # Those of the last batch, and how many in a row have had them.
        self._terms: Terms | None = None
        self._run, self._used_at = 0, 0.0
        self._stream: Stream | None = None
        self._opened: queue.SimpleQueue[tuple[Terms, Stream]] = queue.SimpleQueue()
        self._tried_at: dict[Terms, float] = {}
        self._stalled_at: dict[Node, float] = {}
        self._window = 1

    def has_room(self, terms: Terms, under_way: int) -> bool:
        """Whether a batch may follow so many that have no answer yet. Each that is promptly accepted allows one more."""
        return terms == self._terms and bool(self._stream and not self._stream.has_ended) and under_way < self._window

    def begin(self, terms: Terms, batch: list[Transaction], is_first: bool) -> Callable[[], list[Json]]:
        """Returns what waits for the answers, or fails. Call those in order. All but the first must have had room."""
        stream = self._stream_for(terms) if is_first else self._stream
        if not stream:
            return lambda: self.send(terms[0], batch, terms[1], terms[2])
        began, indices = time.monotonic(), stream.send(batch, STREAM_TIMEOUT)

        def finish() -> list[Json]:
            window, self._window = self._window, 1
            results, self._used_at = self._timed(began, lambda: stream.receive(indices)), time.monotonic()
            is_settled = all(it["code"] == "accepted" and it.get("relayed", True) for it in results)
            self._window = min(window + 1, WINDOW_MAX) if is_settled and self._used_at - began < PROMPT_WITHIN else 1
            return results

        return finish

    def begin_copy(self, terms: Terms, batch: list[Transaction]) -> Callable[[], list[Json]]:
        """The same where one node is not enough, and so batches go from node to node. Each OK has its `holder`, if that is known."""

        def finish() -> list[Json]:
            names: list[str | None] = []
            asked, results = moment(), self.send(terms[0], batch, terms[1], terms[2], names.append)
            oks = [it for it in results if it["code"] == "accepted"]
            holder = Holder.named(names[0], terms[0], asked) if oks else None
            for result in oks:
                result["holder"] = holder
            return results

        return finish

    def hang_up(self) -> None:
        """The next request may then reach another node behind the same address."""
        if self._stream:
            self._stream.close()
            if self._stream.has_stalled and self._terms:
                self._stalled_at[self._terms[0]] = time.monotonic()
                in_the_background(partial(self._excuse_if_silent, self._terms[0]))
        self._stream, self._run, self._window = None, 0, 1

    def _excuse_if_silent(self, node: Node) -> None:
        try:
            node.status(SILENT_AFTER)
        except NodeError as error:
            if not error.status:
                self._stalled_at.pop(node, None)

    def _stream_for(self, terms: Terms) -> Stream | None:
        now = time.monotonic()
        if terms != self._terms or now - self._used_at > GAP_MAX or (self._stream and self._stream.has_ended):
            self.hang_up()
        self._terms, self._run, self._used_at = terms, self._run + 1, now
        while not self._opened.empty():
            opened_for, stream = self._opened.get()
            if now - self._tried_at.pop(opened_for, -1e9) <= OPEN_TIMEOUT and opened_for == terms:
                self._stream = stream
            else:
                stream.close()
        is_due = now - self._tried_at.get(terms, -1e9) >= RETRY_AFTER
        is_due &= now - self._stalled_at.get(terms[0], -1e9) >= RETRY_AFTER_A_STALL
        if not self._stream and self._run >= BATCHES_MIN and is_due and "/" not in (terms[2] or ""):
            self._tried_at[terms] = now
            in_the_background(partial(self._open, terms))
        return self._stream

    def _open(self, terms: Terms) -> None:
        with contextlib.suppress(NodeError):
            self._opened.put((terms, Stream(*terms)))

    def first_batch(self, transactions: Iterable[Transaction]) -> list[Transaction]:
        batch: list[Transaction] = []
        size = 0
        for transaction in transactions:
            size += len(transaction.raw)
            if len(batch) == BATCH_MAX or size > self._bytes_max:
                break
            batch.append(transaction)
        return batch

    def send(
        self, node: Node, batch: list[Transaction], until_relayed: bool, tag: str | None = None, on_name: OnName = None
    ) -> list[Json]:
        """In a request of its own. A limit that refuses the whole batch is the answer to each member."""
        answers = partial(node.submit, batch, until_relayed=until_relayed, tag=tag, on_name=on_name)
        try:
            return self._timed(time.monotonic(), answers)
        except NodeError as error:
            if error.status != 429:
                raise
            limit = {"retry_after_ms": 1000 * error.retry_after}
            return [{"code": "busy", "detail": str(error), "limit": limit}] * len(batch)

    def _timed(self, began: float, answers: Callable[[], list[Json]]) -> list[Json]:
        try:
            results = answers()
        except NodeError:
            if time.monotonic() - began >= TIMEOUT:
                self._bytes_max = SIZE_MAX
            raise
        if time.monotonic() - began < TIMEOUT / 2:
            self._bytes_max = min(2 * self._bytes_max, BATCH_BYTES_MAX)
        return results


def in_the_background(work: Callable[[], None]) -> None:
    # No thread can be started while the program ends.
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=work, name="tidewire-opener", daemon=True).start()
