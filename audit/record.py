"""One trial's record and its tally of promises. Each trial is a process of its own, so these are globals."""

import dataclasses
import threading
import time
import traceback

now, sleep = time.time, time.sleep


class Trial:
    """Where the trial runs. Set before it begins."""

    binary = shim = folder = subnet = plant = patience_s = None


@dataclasses.dataclass
class Tally:
    checks: int = 0
    broken: int = 0
    example: str = ""
    bug: str = ""  # A known issue whose cause this very run has brought about.


events, tallies = [], {}
_lock = threading.Lock()


def log(*event):
    events.append((round(now(), 3), *event))


def check(promise, is_kept, example=""):
    """Counts one test of a promise."""
    tally = tallies.get(promise) or tallies.setdefault(promise, Tally())
    tally.checks += 1  # Not under the lock, since threads that queue for it fall far behind.
    if not is_kept:
        with _lock:
            tally.broken += 1
            tally.example = tally.example or str(example)[-600:]
    return is_kept


def expect_failure(promises, bug):
    for promise in promises:
        tallies.setdefault(promise, Tally()).bug = bug


def spawn(function, *arguments):
    """Starts a thread whose failure fails the trial."""

    def guarded():
        try:
            function(*arguments)
        except Exception:
            check("the trial can be carried out", False, traceback.format_exc())

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def together(*calls):
    for thread in [spawn(*call) for call in calls]:
        thread.join()


def until(condition, seconds):
    deadline = now() + seconds
    while not condition():
        if now() > deadline:
            return False
        sleep(0.05)
    return True
