"""Which node a chain is best sent to, where nodes hold the customer to limits.

Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.
"""

from __future__ import annotations

import time
from typing import NamedTuple

from .node import Json, Node

# A limit can be raised, so a node's pace is learnt anew so often.
MEMORY = 600.0
# One wait changes it only so far. A short one may be the rest of a turn, and a long one that of a large payment.
FALL_MAX, RISE_MAX = 0.9, 1.5
# How much faster another node must be: if both have told their limits, and if their waits are all that is known.
MARGIN_IF_TOLD, MARGIN = 1.1, 2.0


class Pace(NamedTuple):
    # The time that a node takes to allow one payment, by its waits: the longer of them tend to that.
    waited: float
    # The limits that it has told, or 0.
    transactions_per_second: float
    bytes_per_second: float
    since: float

    @property
    def is_told(self) -> bool:
        return bool(self.transactions_per_second or self.bytes_per_second)

    def interval(self, size: float) -> float:
        costs = [(1, self.transactions_per_second), (size, self.bytes_per_second)]
        return max((cost / rate for cost, rate in costs if rate), default=self.waited)


class Paces:
    def __init__(self) -> None:
        self._paces: dict[Node | None, Pace] = {}
        # Nodes are compared for payments of one size, or equal limits would seem to differ.
        self._size = 0.0

    def note(self, node: Node, limit: Json, size: float) -> None:
        """For a batch whose members have this size on average. A node of 0.3.0 does not give the limit's value."""
        wait, value, self._size = limit["retry_after_ms"] / 1000, limit.get("value"), size
        pace = self._known(node) or Pace(wait, 0, 0, time.monotonic())
        if value and limit["name"] == "transactions-per-second":
            self._paces[node] = pace._replace(transactions_per_second=value)
        elif value and limit["name"] == "bytes-per-second":
            self._paces[node] = pace._replace(bytes_per_second=value)
        else:
            last = pace.interval(size)
            self._paces[node] = Pace(min(max(wait, FALL_MAX * last), RISE_MAX * last), 0, 0, pace.since)

    def is_worth_a_move(self, start: Node | None, end: Node) -> bool:
        """A node that has shown no limit may have none."""
        here, there = self._known(start), self._known(end)
        if here is None or there is None:
            return there is None
        margin = MARGIN_IF_TOLD if here.is_told and there.is_told else MARGIN
        return there.interval(self._size) * margin < here.interval(self._size)

    def _known(self, node: Node | None) -> Pace | None:
        pace = self._paces.get(node)
        return pace if pace and time.monotonic() - pace.since < MEMORY else None
