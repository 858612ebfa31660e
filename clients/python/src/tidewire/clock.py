"""The time to stamp by. What is stamped by a wrong clock can expire when that is put right."""

import time
from collections.abc import Sequence

from .errors import NodeError, Rejected, Unavailable
from .node import Node

STATUS_TIMEOUT = 5.0
REFRESH_AFTER = 30.0
# A node that has caught up has heard from its peers within this time. Any other closes a silent link within three times that.
PEERS_WORD_LIFE = 4.0


class Clock:
    """Counts on from a node's time, once a second clock has confirmed that."""

    def __init__(self) -> None:
        self._lead_ms: float | None = None
        self._asked_at = 0.0

    def now_ms(self, nodes: Sequence[Node]) -> int:
        # The monotonic clock halts while the machine sleeps, so the system's says when to ask again.
        if self._lead_ms is None or abs(time.time() - self._asked_at) > REFRESH_AFTER:
            self._lead_ms = self._ask(nodes)
            self._asked_at = time.time()
        return int(self._lead_ms + 1000 * time.monotonic())

    def _ask(self, nodes: Sequence[Node]) -> float:
        troubles = []
        for node in nodes:
            try:
                return confirmed_time_ms(node) - 1000 * time.monotonic()
            except NodeError as error:
                troubles.append(error)
        if all(trouble.is_final for trouble in troubles):
            raise Rejected(str(troubles[0]))
        if self._lead_ms is None:
            raise Unavailable(f"nothing was sent, since no node has told the time: {'; '.join(map(str, troubles))}")
        return self._lead_ms


def confirmed_time_ms(node: Node) -> int:
    """This machine's clock can confirm a node's. So can its peers, once they have spoken since the node was first asked."""
    leads_ms: list[float] = []
    while True:
        status = node.status(STATUS_TIMEOUT)
        error_ms, ahead_ms, busy = status["max_clock_error_ms"], status["clock_ahead_ms"], status["busy"] or ""
        peers_agree = ahead_ms is not None and abs(ahead_ms) <= error_ms
        if "clock" in busy or (ahead_ms and not peers_agree and (busy or ahead_ms < 0)):
            raise NodeError(f"{node.url}: its clock is disputed")
        leads_ms.append(status["time_ms"] - 1000 * time.time())
        if abs(leads_ms[-1]) <= error_ms:
            return int(status["time_ms"])
        if not peers_agree or abs(leads_ms[-1] - leads_ms[0]) > error_ms:
            raise NodeError(f"{node.url}: neither this machine nor its peers confirm its clock")
        if len(leads_ms) > (1 if status["caught_up"] else 3):
            return int(status["time_ms"])
        time.sleep(PEERS_WORD_LIFE)
