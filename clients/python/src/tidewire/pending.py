"""A payment on its way: what each node has said of it, when it is tried again, and how it ends."""

from __future__ import annotations

import enum
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from .ancestors import REST_AT_A_LIMIT
from .errors import Misdated, Outdated, Rejected, TidewireError, Unconfirmed
from .holders import Holder
from .node import Node
from .submission import Submission

REST_MAX = 8.0


class Obstacle(enum.Enum):
    REFUSED = enum.auto()
    LIMITED = enum.auto()
    TOO_OLD = enum.auto()
    # Any other `clock`.
    MISDATED = enum.auto()
    UNSENT = enum.auto()
    UNRELAYED = enum.auto()
    OTHER = enum.auto()


@dataclass(frozen=True)
class Setback:
    obstacle: Obstacle
    words: str
    retry_after: float = 0


class Pending:
    """Nearly all get through at their first try, and so never have more members of their own than they are made with."""

    was_accepted = seemed_too_old = had_a_free_try = False
    # What a node lacked at its last verdict, and could not be given.
    missing: Sequence[str] = ()
    due_at = 0.0
    tries = refusals = restamps = 0
    # The rests grow only with the tries since.
    tries_until_a_limit = 0
    # By their keys, if one is not enough.
    holders: Mapping[str, Holder] = {}
    last_obstacles: Mapping[Node, Obstacle] = {}

    def __init__(self, submission: Submission, deadline: float, is_new: bool, is_fresh: bool) -> None:
        self.submission, self.parents, self.deadline = submission, submission.transaction.parents, deadline
        # Any other may have been sent before, so a refused request does not show that it will not spread.
        self.is_new = is_new
        # Whether a wallet has just had it endorsed, and would sign again.
        self.is_fresh = is_fresh
        # Whether a node may have got it, and not only turned it away at a limit, or for the stamp of a fresh one.
        self.was_judged = False
        self.is_under_way = False

    @property
    def may_spread(self) -> bool:
        return not self.is_new or self.refusals < self.tries

    @property
    def is_limited(self) -> bool:
        return Obstacle.LIMITED in self.last_obstacles.values()

    def note(self, node: Node, setback: Setback, node_count: int, jitter: float) -> TidewireError | None:
        """Returns what it ends with, unless it is to be tried again."""
        now, id = time.monotonic(), self.submission.id
        self.tries, self.had_a_free_try = self.tries + 1, False
        self.refusals += setback.obstacle is Obstacle.REFUSED
        self.was_accepted |= setback.obstacle is Obstacle.UNRELAYED
        self.seemed_too_old |= setback.obstacle is Obstacle.TOO_OLD
        self.last_obstacles = {**self.last_obstacles, node: setback.obstacle}
        if self.is_limited:
            self.tries_until_a_limit = self.tries
        rounds, place = (self.tries - self.tries_until_a_limit) // node_count, self.tries % node_count
        # Each batch is cut anew, so as many tries as nodes may still have missed one.
        if len(self.last_obstacles) < node_count:
            return None
        if not self.may_spread:
            return Rejected(setback.words)
        obstacles = list(self.last_obstacles.values())
        reached = set(obstacles) - {Obstacle.UNSENT, Obstacle.REFUSED}
        if self.is_fresh and not self.was_judged and reached and reached <= {Obstacle.TOO_OLD, Obstacle.MISDATED}:
            return Misdated(f"the nodes refuse the stamp of {id}, which is its sponsor's time: {setback.words}")
        if now >= self.deadline or self.refusals == self.tries or obstacles.count(Obstacle.TOO_OLD) == node_count:
            if Obstacle.TOO_OLD in obstacles and not self.was_accepted:
                return Outdated(
                    f"{id}, or an ancestor that the nodes lack, is too old to be accepted. Submit the payload anew."
                    " The old transaction spreads too if a node that is out of reach holds it"
                )
            return Unconfirmed(f"{id} may still spread: {setback.words}")
        if place == 0:
            rest = REST_AT_A_LIMIT if self.is_limited else min(0.05 * rounds**3, REST_MAX)
            self.due_at = min(now + max(setback.retry_after, rest) * jitter, self.deadline)
        return None
