"""A signal's exception can come anywhere in `Thread.start`, and leave a thread that never runs and that the program waits for."""

import _thread
import contextlib
import queue
import threading

# A signal's handler may have interrupted code that holds a lock which `start` needs.
START_WAIT_MAX = 1.0


def start(thread: threading.Thread) -> None:
    """Handlers run only on the main thread, so that has another do it."""
    if threading.current_thread() is not threading.main_thread():
        thread.start()
        return
    outcome: queue.SimpleQueue[Exception | None] = queue.SimpleQueue()

    def start_and_tell() -> None:
        try:
            thread.start()
        except Exception as error:  # noqa: BLE001 (the caller raises it)
            outcome.put(error)
        else:
            outcome.put(None)

    _thread.start_new_thread(start_and_tell, ())
    with contextlib.suppress(queue.Empty):
        if error := outcome.get(timeout=START_WAIT_MAX):
            raise error
