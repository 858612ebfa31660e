# H125: a Python signal handler that waits for a payment could hang

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A SIGTERM handler called `result()` or `submit`, and the program hung for good with payments unsent.
- **Cause:** The handler runs on the thread that it interrupts. That held a lock which the sender needs: first the submitter's, and once that was mended, a `Future`'s own, or the one on stamps.
- **Fix:** `submit` and `close` take no lock that the sender needs. They leave payments in a dictionary, and wake it by a `SimpleQueue`. A handler that submits the very payload which is being stamped gets an error, since the two could get one ID.
  A submission has no lock at all. `concurrent.futures.wait` and `as_completed` lock a future only so that its state stays as they have read it until their waiter is in place.
  So it seems unfinished to a thread for as long as that takes it to be locked. The sender puts it in the waiter's queue, and the thread that waits tells the waiter.
  If it cannot get the lock on stamps for 5 s after a `taken`, that payment ends as `Outdated`.
- **Test:** The cases `python_signal_handler_that_waits_or_pays_hangs`, `python_signal_handler_that_waits_for_several_hangs`, and `python_signal_handler_hangs_inside_a_future`, which raises a signal at each line in turn. For a wait within a wait, `python_signal_handler_hangs_in_a_wait_within_a_wait` and `python_submissions_are_waited_for_like_other_futures`. The lock on stamps has no test.
- **Not built:** To block signals meanwhile, since Python runs the handler on the main thread whichever thread got the signal. To do the work on another thread, which would cost each payment two hand-overs of the interpreter's lock.
- **Wrong guess:** That a wait within a wait cannot be mended, since "any `Future` behaves so". The first fix kept the `Future`'s lock, and had a second thread wait for it. Without the lock, the interrupted call miscounts only if the state changes under it.
- **Cost:** `submit` looks for room every 2 ms while there is none, and `close` for the end every 20 ms. The package relies on four private names of `concurrent.futures`, where it had two.
