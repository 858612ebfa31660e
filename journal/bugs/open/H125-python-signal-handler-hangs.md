# H125: a Python signal handler that waits for a payment can hang

- **Kind:** Hangs and holes
- **Summary:** A Python signal handler can hang if it waits for a payment by other means than `result`, `exception` or `close`.
- **State:** fixed for `result`, `exception` and `submit`. Open for other ways to wait, such as `concurrent.futures.wait`.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A SIGTERM handler called `result()` or `submit`, and the program hung for good with payments unsent.
- **Cause:** The handler runs on the thread that it interrupts. That was inside `submit`, and held a lock that the sender or the next `submit` needs.
- **Fix:** `result` and `exception` give that lock up while they wait, as `close` does. The lock on stamps is re-entrant. A handler that submits the very payload which is being stamped gets an error, since the two could get one ID.
- **Test:** The case `python_signal_handler_that_waits_or_pays_hangs`. `python_signal_handler_that_waits_for_several_hangs` is expected to fail.
- **Not built:** To block signals meanwhile, since Python runs the handler on the main thread whichever thread got the signal. To do the work on another thread, which would cost each payment two hand-overs of the interpreter's lock.
- **What is left:** `submit` could hand its payment over through a queue that takes no lock. Closing, forks and the end of the program all rest on that lock today.
- **Cost:** None.
