# H125: a Python signal handler that waits for a payment can hang

- **Kind:** Hangs and holes
- **Summary:** A Python signal handler that waits for payments can hang if the signal came while its thread held a submission's own lock, for microseconds inside `result` or `add_done_callback`. Have the handler set a flag.
- **State:** fixed for a signal inside `submit` or `close`, however the handler waits. Open, by reading, for the locks below.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A SIGTERM handler called `result()` or `submit`, and the program hung for good with payments unsent.
- **Cause:** The handler runs on the thread that it interrupts. That was inside `submit`, and held a lock that the sender or the next `submit` needs.
- **Fix:** `submit` and `close` take no lock that the sender needs. They leave payments in a dictionary, and wake it by a `SimpleQueue`. At first only `result`, `exception` and `close` gave the lock up. The lock on stamps is re-entrant. A handler that submits the very payload which is being stamped gets an error, since the two could get one ID.
- **Test:** The case `python_signal_handler_that_waits_or_pays_hangs`. `python_signal_handler_that_waits_for_several_hangs` has `concurrent.futures.wait`.
- **Not built:** To block signals meanwhile, since Python runs the handler on the main thread whichever thread got the signal. To do the work on another thread, which would cost each payment two hand-overs of the interpreter's lock.
- **What is left:** A `Future` has a lock of its own, which `concurrent.futures.wait` takes too, and the sender needs it to give that future its result. The sender also needs the lock on stamps if a node says `taken`.
- **Cost:** `submit` looks for room every 2 ms while there is none, and `close` for the end every 20 ms.
