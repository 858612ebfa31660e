"""Counting the nodes that have accepted a payment, where several addresses may lead to one.

An answer names its node by a key, and says how long that has run. A restart changes the key, so two keys count as two nodes only
if both were in use at the same time.
"""

from __future__ import annotations

import time
from collections.abc import Collection
from dataclasses import dataclass

from .clock import STATUS_TIMEOUT
from .errors import NodeError
from .node import Node

KEY_DIGITS = 16
# A node's clock may run faster than this machine's.
UPTIME_BELIEVED = 0.99

# By the monotonic clock, which halts while the machine sleeps, and by the system's, which can be set.
Moment = tuple[float, float]


def moment() -> Moment:
    return time.monotonic(), time.time()


@dataclass(frozen=True)
class Holder:
    """A node that had started by one time, and has answered a request which left at another."""

    key: str
    started_by: float
    asked: Moment

    @staticmethod
    def named(name: str | None, node: Node, asked: Moment) -> Holder | None:
        """A node of 0.3.0 gives no name with its answer, so its status has to."""
        try:
            if name is None:
                status = node.status(STATUS_TIMEOUT)
                name = f"{status['key']} {status['uptime_ms']}"
            key, uptime_ms = name.split()
            return Holder(key[:KEY_DIGITS], time.monotonic() - UPTIME_BELIEVED * int(uptime_ms) / 1000, asked)
        except (NodeError, LookupError, ValueError):
            return None


def count(holders: Collection[Holder]) -> int:
    """The most that were running at one time."""
    steady, wall = moment()
    spans = [(it.started_by, min(it.asked[0], steady - abs(wall - it.asked[1]))) for it in holders]
    return max((sum(start <= at <= end for start, end in spans) for _, at in spans), default=0)
