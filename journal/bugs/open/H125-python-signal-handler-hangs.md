# H125: a Python signal handler that waits for a payment can hang

- **Kind:** Hangs and holes
- **Summary:** A Python signal handler that calls `concurrent.futures.wait` or `as_completed` can hang if the signal came inside one of those. Have it call `result` or `close`.
- **State:** fixed for a handler that calls `result`, `exception` or `close`, and for a signal inside any call of the package. Open where both the handler and the code that it interrupts use those two functions.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A SIGTERM handler called `result()` or `submit`, and the program hung for good with payments unsent.
- **Cause:** The handler runs on the thread that it interrupts. That held a lock which the sender needs: first the submitter's, and once that was mended, a `Future`'s own, or the one on stamps.
- **Fix:** `submit` and `close` take no lock that the sender needs. They leave payments in a dictionary, and wake it by a `SimpleQueue`. A handler that submits the very payload which is being stamped gets an error, since the two could get one ID.
  A submission keeps its result outside its `Future`, and its methods take no lock. The sender tells the `Future` only if that is free and has no waiter, and otherwise leaves it to another thread.
  If it cannot get the lock on stamps for 5 s after a `taken`, that payment ends as `Outdated`.
- **Test:** The cases `python_signal_handler_that_waits_or_pays_hangs`, `python_signal_handler_that_waits_for_several_hangs`, and `python_signal_handler_hangs_inside_a_future`, which raises a signal at each line in turn. `python_signal_handler_hangs_in_a_wait_within_a_wait` is expected to fail. The lock on stamps has no test.
- **Not built:** To block signals meanwhile, since Python runs the handler on the main thread whichever thread got the signal. To do the work on another thread, which would cost each payment two hand-overs of the interpreter's lock.
- **What is left:** The interrupted `wait` holds the `Future`'s lock, and the handler's `wait` needs another thread to take it. To tell the `Future` without the lock would have the interrupted one miscount, and hang in its turn. Any `Future` of the standard library behaves so.
- **Cost:** `submit` looks for room every 2 ms while there is none, and `close` for the end every 20 ms. A program that uses `wait` has one more thread meanwhile.
