"""Getting payments relayed, one batch at a time, so that a chain reaches a node in its order.

Every try sends the same bytes, to whichever node, so nothing that a submitter does can double a payment.
"""

from __future__ import annotations

import random
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Literal

from .clock import Clock
from .errors import NodeError, Rejected, Unconfirmed
from .node import BATCH_MAX, Json, Node, as_nodes
from .outbox import Outbox
from .transaction import Transaction

# Within what proxies allow by default.
BATCH_BYTES_MAX = 512 << 10
PENDING_MAX = 20_000
PENDING_BYTES_MAX = 32 << 20
REST_MAX = 8.0
# A customer's allowance is saved up for one second at most, so a longer rest would waste it.
REST_AT_A_LIMIT_MAX = 0.6


class Submission(Future[str]):
    """A payment on its way. Its `id` can be a parent at once.

    `result()` waits for it and returns the ID, or raises `Rejected` or `Unconfirmed`.
    """

    def __init__(self, transaction: Transaction) -> None:
        super().__init__()
        self.transaction = transaction
        self.id = transaction.id
        self.set_running_or_notify_cancel()


@dataclass
class _Pending:
    submission: Submission
    # A peer's receipt for a child says nothing of its parents, so these have to succeed first.
    parents: list[Submission]
    deadline: float
    # Any other may have been sent before, so a refused request does not show that it will not spread.
    is_new: bool
    due_at: float = 0
    tries: int = 0
    refusals: int = 0

    def are_parents_done(self) -> bool:
        return all(parent.done() and not parent.exception() for parent in self.parents)


class Submitter:
    """Sends payments in batches, and to the next node whenever one will not serve. Any thread may use it.

    With `until="relayed"`, it keeps sending a payment until a second node has it. `"accepted"` is content with one
    node's disk, as a network of one has to be. It gives a payment up after `patience` seconds, once it has tried every node.
    """

    def __init__(
        self,
        nodes: Sequence[Node | str],
        *,
        until: Literal["relayed", "accepted"] = "relayed",
        patience: float = 60,
        outbox: Outbox | None = None,
    ) -> None:
        if until not in ("relayed", "accepted"):
            raise ValueError(f'`until` must be "relayed" or "accepted", and is {until!r}')
        self._nodes = as_nodes(nodes)
        self._until_relayed = until == "relayed"
        self._patience = patience
        self._outbox = outbox or Outbox()
        self._clock = Clock()
        self._pending: dict[str, _Pending] = {}
        self._pending_bytes = 0
        self._changed = threading.Condition()
        self._is_closed = False
        self._sender = threading.Thread(target=self._run, name="tidewire-submitter", daemon=True)
        self._sender.start()

    def submit(self, payload: bytes, parents: Sequence[str] = ()) -> Submission:
        """Blocks only to learn the time, and while 20,000 payments or 32 MiB are on their way."""
        return self._enqueue(self.wrap(payload, parents), is_new=True)

    def wrap(self, payload: bytes, parents: Sequence[str] = ()) -> Transaction:
        """For a wallet that must survive its own crash: save the transaction's `raw`, and then submit it."""
        return Transaction.wrap(payload, parents, self._clock.now_ms(self._nodes))

    def submit_transaction(self, transaction: Transaction) -> Submission:
        """It may have been sent before, so it is `Rejected` only if it is invalid."""
        return self._enqueue(transaction, is_new=False)

    def _enqueue(self, transaction: Transaction, is_new: bool) -> Submission:
        self._outbox.keep(transaction)
        with self._changed:
            # A submission's callback runs on the thread that makes room.
            if threading.current_thread() is not self._sender:
                self._changed.wait_for(
                    lambda: len(self._pending) < PENDING_MAX and self._pending_bytes < PENDING_BYTES_MAX
                )
                if self._is_closed:
                    raise RuntimeError("the submitter is closed")
            if transaction.id not in self._pending:
                parents = [self._pending[id].submission for id in transaction.parents if id in self._pending]
                self._pending[transaction.id] = _Pending(
                    Submission(transaction), parents, time.monotonic() + self._patience, is_new
                )
                self._pending_bytes += len(transaction.raw)
                self._changed.notify_all()
            return self._pending[transaction.id].submission

    def close(self) -> None:
        """Waits until every submission has its result."""
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        self._sender.join()

    def __enter__(self) -> Submitter:  # noqa: PYI034 (Python 3.10 has no `Self`)
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self) -> None:
        while batch := self._next_batch():
            try:
                is_node_sound = self._send(self._nodes[0], batch)
            except Exception as error:  # noqa: BLE001 (no caller may be left waiting)
                is_node_sound = False
                trouble = error if isinstance(error, NodeError) else NodeError(f"{self._nodes[0].url}: {error!r}")
                self._try_later([(it, trouble) for it in batch if not it.submission.done()])
            if not is_node_sound:
                self._nodes = [*self._nodes[1:], self._nodes[0]]

    def _next_batch(self) -> list[_Pending]:
        with self._changed:
            while self._pending or not self._is_closed:
                now = time.monotonic()
                if batch := next(batches(self._due(now)), None):
                    return [self._pending[transaction.id] for transaction in batch]
                rests = [it.due_at - now for it in self._pending.values() if it.due_at > now]
                self._changed.wait(min(rests, default=None))
            return []

    def _due(self, now: float) -> Iterator[Transaction]:
        """A child rests while its parent does. If it were tried meanwhile, each link of a chain would add a rest."""
        resting: set[Submission] = set()
        for pending in self._pending.values():
            if pending.due_at <= now and resting.isdisjoint(pending.parents):
                yield pending.submission.transaction
            else:
                resting.add(pending.submission)

    def _send(self, node: Node, batch: list[_Pending]) -> bool:
        """Returns whether to stay with this node."""
        results = node.submit([it.submission.transaction for it in batch], until_relayed=self._until_relayed)
        unsettled = [(it, result) for it, result in zip(batch, results, strict=True) if not self._settle(it, result)]
        self._try_later([(it, trouble_of(node, result)) for it, result in unsettled])
        # A node names only the parents that it lacks, and not theirs. Link by link, the stamps would grow too old.
        missing = {id for _, result in unsettled for id in result.get("missing", ())}
        try:
            for ancestors in batches(self._outbox.chains(missing - {it.submission.id for it in batch})):
                node.submit(ancestors)
        except NodeError:
            # That is no refusal of the batch, some of which the node may have accepted.
            return False
        return all(result["code"] == "missing_parents" for _, result in unsettled)

    def _settle(self, pending: _Pending, result: Json) -> bool:
        if result["code"] == "accepted" and result.get("relayed", True) and pending.are_parents_done():
            self._finish(pending, None)
        elif result["code"] == "invalid":
            self._finish(pending, Rejected(result["detail"]))
        return pending.submission.done()

    def _try_later(self, failures: list[tuple[_Pending, NodeError]]) -> None:
        now, jitter = time.monotonic(), random.uniform(1, 1.5)
        for pending, trouble in failures:
            pending.tries += 1
            pending.refusals += trouble.is_final
            rounds, place = divmod(pending.tries, len(self._nodes))
            is_refused = pending.refusals == pending.tries
            if rounds and is_refused and pending.is_new:
                self._finish(pending, Rejected(str(trouble)))
            elif rounds and (is_refused or now >= pending.deadline):
                self._finish(pending, Unconfirmed(f"{pending.submission.id} may still spread: {trouble}"))
            elif place == 0:
                longest = REST_AT_A_LIMIT_MAX if trouble.status == 429 else REST_MAX
                rest = max(trouble.retry_after, min(0.05 * rounds**3, longest)) * jitter
                pending.due_at = min(now + rest, pending.deadline)

    def _finish(self, pending: _Pending, error: Exception | None) -> None:
        with self._changed:
            del self._pending[pending.submission.id]
            self._pending_bytes -= len(pending.submission.transaction.raw)
            self._changed.notify_all()
        if error:
            pending.submission.set_exception(error)
        else:
            pending.submission.set_result(pending.submission.id)


def trouble_of(node: Node, result: Json) -> NodeError:
    unrelayed = "it was accepted, but no second node is known to have it and its parents"
    return NodeError(f"{node.url}: {result.get('detail', unrelayed)}", 429 if "limit" in result else None)


def batches(transactions: Iterable[Transaction]) -> Iterator[list[Transaction]]:
    batch: list[Transaction] = []
    size = 0
    for transaction in transactions:
        if len(batch) == BATCH_MAX or size + len(transaction.raw) > BATCH_BYTES_MAX:
            yield batch
            batch, size = [], 0
        batch.append(transaction)
        size += len(transaction.raw)
    if batch:
        yield batch
