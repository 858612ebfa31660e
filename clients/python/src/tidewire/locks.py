"""A signal's exception can come between any two lines of Python, also just after one has taken a lock."""

import threading
from operator import attrgetter
from typing import Any


class Condition(threading.Condition):
    """Its `with` goes straight to the lock, which runs no Python, and so never leaves that held."""

    __enter__: Any = property(attrgetter("_lock.__enter__"))
    __exit__: Any = property(attrgetter("_lock.__exit__"))
