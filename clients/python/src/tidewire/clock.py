"""The time to stamp by. What is stamped by a wrong clock can expire when that is put right."""

import random
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from .errors import NodeError, Rejected, Unavailable
from .node import Node

STATUS_TIMEOUT = 5.0
REFRESH_AFTER = 30.0
# A node that has caught up has heard from its peers within this time. Any other closes a silent link within three times that.
PEERS_WORD_LIFE = 4.0
DRIFT_MAX = 1.0
REST = 1.0


@dataclass(frozen=True)
class Reading:
    """A node's time, and this machine's two clocks when it came."""

    time_ms: float
    error_max_ms: int
    ttl_ms: float
    steady: float = field(default_factory=time.monotonic)
    wall: float = field(default_factory=time.time)

    def still_counts(self) -> bool:
        """The monotonic clock halts while the machine sleeps, and the system's does not."""
        return abs((time.time() - self.wall) - (time.monotonic() - self.steady)) <= DRIFT_MAX

    def now_ms(self) -> float:
        return self.time_ms + 1000 * (time.monotonic() - self.steady)


class Clock:
    """Counts on from a node's time, once a second clock has confirmed that."""

    def __init__(self) -> None:
        self._reading: Reading | None = None

    def now_ms(self, nodes: Sequence[Node], patience: float) -> int:
        if reading := self._reading:
            age = time.monotonic() - reading.steady
            if age <= REFRESH_AFTER and abs(time.time() - reading.wall - age) <= DRIFT_MAX:
                return int(reading.time_ms + 1000 * age)
        deadline = time.monotonic() + patience
        while True:
            try:
                return self._refreshed_ms(nodes)
            except Unavailable:
                if (left := deadline - time.monotonic()) <= 0:
                    raise
            time.sleep(min(REST * random.uniform(1, 1.5), left))

    def _refreshed_ms(self, nodes: Sequence[Node]) -> int:
        reading = self._reading
        try:
            reading = self._ask(nodes)
        except Unavailable:
            if not reading or not reading.still_counts():
                raise
            self._reading = Reading(reading.now_ms(), reading.error_max_ms, reading.ttl_ms)
        return int(reading.now_ms())

    def stamp_of_age(self, share: float) -> float:
        """The stamp that is now as old as this share of `max-clock-error`."""
        return it.now_ms() - share * max(it.error_max_ms, 1) if (it := self._reading) else float("-inf")

    def has_expired(self, stamp_ms: int) -> bool:
        return (it := self._reading) is not None and it.now_ms() - stamp_ms > it.ttl_ms + it.error_max_ms

    def too_old(self, refused: Mapping[str, int], nodes: Sequence[Node]) -> set[str]:
        """The IDs whose refused stamps are too old by a confirmed clock as well. The node's own may be the wrong one."""
        if not refused:
            return set()
        try:
            reading = self._ask(nodes)
        except (Rejected, Unavailable):
            return set()
        return {id for id, stamp_ms in refused.items() if stamp_ms < reading.time_ms - reading.error_max_ms}

    def _ask(self, nodes: Sequence[Node]) -> Reading:
        troubles = []
        for node in nodes:
            try:
                self._reading = reading = confirmed_reading(node)
                return reading
            except NodeError as error:
                troubles.append(error)
        if all(trouble.is_final for trouble in troubles):
            raise Rejected(str(troubles[0]))
        raise Unavailable(f"nothing was sent, since no node has told the time: {'; '.join(map(str, troubles))}")


def confirmed_reading(node: Node) -> Reading:
    """This machine's clock can confirm a node's. So can its peers, once they have spoken since the node was first asked."""
    leads_ms: list[float] = []
    while True:
        status = node.status(STATUS_TIMEOUT)
        error_ms, ahead_ms, busy = status["max_clock_error_ms"], status["clock_ahead_ms"], status["busy"]
        peers_agree = ahead_ms is not None and abs(ahead_ms) <= error_ms
        # A node of an earlier release does not say whether it is busy for its clock.
        is_refuted = status.get("clock_refuted", busy and not peers_agree)
        if is_refuted or (ahead_ms and not peers_agree and (busy or ahead_ms < 0)):
            raise NodeError(f"{node.url}: its clock is disputed")
        leads_ms.append(status["time_ms"] - 1000 * time.time())
        if abs(leads_ms[-1]) <= error_ms:
            break
        if not peers_agree or abs(leads_ms[-1] - leads_ms[0]) > error_ms:
            raise NodeError(f"{node.url}: neither this machine nor its peers confirm its clock")
        if len(leads_ms) > (1 if status["caught_up"] else 3):
            break
        time.sleep(PEERS_WORD_LIFE)
    return Reading(status["time_ms"], error_ms, status.get("ttl_ms", float("inf")))
