"""No thread survives a fork, and a lock that one of them held would stay locked."""

import os
import weakref
from typing import Protocol


class Forkable(Protocol):
    def _after_fork(self) -> None: ...


_watched: weakref.WeakSet[Forkable] = weakref.WeakSet()
watch = _watched.add


def _in_the_child() -> None:
    for it in _watched:
        it._after_fork()


# Windows has no forks.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_in_the_child)
