"""A steady load, and a processor quota such as a container has. Run as a program, this is the quota: throttling.py PID SHARE_OF_A_CORE."""

import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

PERIOD = 0.1


def load(nodes: list[Any], rate: int, make: Callable[[], bytes]) -> threading.Event:
    """Pays at these nodes in turn, until the event is set."""
    end = threading.Event()

    def pay() -> None:
        at = time.time()
        while not end.is_set():
            for node in nodes:
                node.batch([make() for _ in range(rate // 20)])
                at += 0.05
                end.wait(max(0, at - time.time()))

    threading.Thread(target=pay, daemon=True).start()
    return end


def cpu(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)


def use_of(pid: int, seconds: float = 3) -> float:
    before = cpu(pid)
    time.sleep(seconds)
    return (cpu(pid) - before) / seconds


def hold_back(pid: int, share: float) -> None:
    allowed = cpu(pid)
    while True:
        began, allowed = time.monotonic(), min(allowed, cpu(pid)) + share * PERIOD
        if cpu(pid) < allowed:
            os.kill(pid, signal.SIGCONT)
            while cpu(pid) < allowed and time.monotonic() - began < 0.9 * PERIOD:
                time.sleep(0.0003)
            os.kill(pid, signal.SIGSTOP)
        time.sleep(max(0, began + PERIOD - time.monotonic()))


if __name__ == "__main__":
    hold_back(int(sys.argv[1]), float(sys.argv[2]))
