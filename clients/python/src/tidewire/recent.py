"""A map that forgets its oldest entries."""

from typing import Generic, TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


class Recent(Generic[Key, Value]):
    """The newest entries: at least half of `count_max`, and at most all of it. No value may be false."""

    def __init__(self, count_max: int) -> None:
        self._count_max = count_max
        self._young: dict[Key, Value] = {}
        self._old: dict[Key, Value] = {}

    def __bool__(self) -> bool:
        return bool(self._young or self._old)

    def get(self, key: Key) -> Value | None:
        return self._young.get(key) or self._old.get(key)

    def set(self, key: Key, value: Value) -> None:
        if 2 * len(self._young) >= self._count_max:
            self._old, self._young = self._young, {}
        self._young[key] = value

    def forget(self, key: Key) -> None:
        self._young.pop(key, None)
        self._old.pop(key, None)
