"""How many payments may be on their way. Their stamps age meanwhile, so under a low limit that is fewer."""

COUNT_MAX = 20_000
COUNT_MIN = 100
BYTES_MAX = 32 << 20
# Shares of `max-clock-error`. Beyond the second, a stamp would be too old by the time that a node judged it.
AGE_PROMPT, AGE_MAX = 0.25, 0.95


class Room:
    """It shrinks when a payment grows too old in the queue, and grows with each that gets through promptly."""

    def __init__(self) -> None:
        self._count_max = COUNT_MAX

    def is_left(self, count: int, size: int, *, for_a_new_stamp: bool) -> bool:
        return count < (self._count_max if for_a_new_stamp else COUNT_MAX) and size < BYTES_MAX

    def note_outdated(self) -> None:
        self._count_max = COUNT_MIN

    @property
    def may_grow(self) -> bool:
        return self._count_max < COUNT_MAX

    def note_served_promptly(self) -> None:
        self._count_max += 1
