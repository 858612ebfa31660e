"""Which node a chain is best sent to, where nodes hold the customer to limits.

Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.
"""

from __future__ import annotations

import time

from .node import Node

# A limit can be raised, so a node's pace is learnt anew so often.
MEMORY = 600.0


class Paces:
    """The longest wait that each node has asked for at a limit. That tends to the time that it takes to allow one payment."""

    def __init__(self) -> None:
        self._longest: dict[Node | None, tuple[float, float]] = {}

    def note(self, node: Node, wait: float) -> None:
        longest, since = self._known(node) or (wait, time.monotonic())
        self._longest[node] = (max(longest, wait), since)

    def is_worth_a_move(self, start: Node | None, end: Node) -> bool:
        """A node that has shown no limit may have none."""
        here, there = self._known(start), self._known(end)
        return there is None or (here is not None and 2 * there[0] < here[0])

    def _known(self, node: Node | None) -> tuple[float, float] | None:
        pace = self._longest.get(node)
        return pace if pace and time.monotonic() - pace[1] < MEMORY else None
