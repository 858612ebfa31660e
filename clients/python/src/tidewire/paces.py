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
    # The time that a node takes to allow one payment. Unless it has told its limit, the longer of its waits tend to that.
    interval: float
    is_told: bool
    since: float


class Paces:
    def __init__(self) -> None:
        self._paces: dict[Node | None, Pace] = {}

    def note(self, node: Node, limit: Json, size: float) -> None:
        """For a batch whose members have this size on average. A node of 0.3.0 does not give the limit's value."""
        wait, cost = limit["retry_after_ms"] / 1000, {"transactions-per-second": 1, "bytes-per-second": size}
        last, _, since = self._known(node) or Pace(wait, False, time.monotonic())
        if limit.get("value") and limit["name"] in cost:
            self._paces[node] = Pace(cost[limit["name"]] / limit["value"], True, since)
        else:
            self._paces[node] = Pace(min(max(wait, FALL_MAX * last), RISE_MAX * last), False, since)

    def is_worth_a_move(self, start: Node | None, end: Node) -> bool:
        """A node that has shown no limit may have none."""
        here, there = self._known(start), self._known(end)
        if here is None or there is None:
            return there is None
        return there.interval * (MARGIN_IF_TOLD if here.is_told and there.is_told else MARGIN) < here.interval

    def _known(self, node: Node | None) -> Pace | None:
        pace = self._paces.get(node)
        return pace if pace and time.monotonic() - pace.since < MEMORY else None
