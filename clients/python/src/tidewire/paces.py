"""Which node a chain is best sent to, where nodes hold the customer to limits.

Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.
"""

from __future__ import annotations

import time

from .node import Node

# A limit can be raised, so a node's pace is learnt anew so often.
MEMORY = 600.0
# One wait changes it only so far. A short one may be the rest of a turn, and a long one that of a large payment.
FALL_MAX, RISE_MAX = 0.9, 1.5


class Paces:
    """The longer waits that each node has lately asked for at a limit. They tend to the time that it takes to allow one payment."""

    def __init__(self) -> None:
        self._paces: dict[Node | None, tuple[float, float]] = {}

    def note(self, node: Node, wait: float) -> None:
        pace, since = self._known(node) or (wait, time.monotonic())
        self._paces[node] = (min(max(wait, FALL_MAX * pace), RISE_MAX * pace), since)

    def is_worth_a_move(self, start: Node | None, end: Node) -> bool:
        """A node that has shown no limit may have none."""
        here, there = self._known(start), self._known(end)
        return there is None or (here is not None and 2 * there[0] < here[0])

    def _known(self, node: Node | None) -> tuple[float, float] | None:
        pace = self._paces.get(node)
        return pace if pace and time.monotonic() - pace[1] < MEMORY else None
