# H2075: Python's first payment hung beside a fork

- **State:** fixed.
- **Found by:** a test of the clients and the API.
- **How it showed:** A thread's first `submit` hung for the life of a `multiprocessing.Pool` that was made at that moment, in 9 runs of 30.
- **Cause:** A worker that was forked while the sentinel started inherited the pipe by which `subprocess` learns of the `exec`. It could keep the sentinel's own pipe open too, and so put off the naming.
- **Fix:** A fork waits for a start that is under way, for 5 s at most.
- **Not chosen:** `posix_spawn` has no such pipe, but closes none of the program's inheritable files, and the sentinel's own pipe would still leak.
- **Test:** The case `python_first_payment_hangs_beside_a_fork`.
- **Cost:** A fork at that moment takes some milliseconds longer.
