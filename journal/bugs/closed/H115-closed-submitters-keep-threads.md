# H115: a closed Python submitter kept two threads

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** 940 threads after 500 `with` blocks. The fix of T233 caused it.
- **Cause.** `close()` did not wake the idle threads.
- **Fix.** It does.
- **Test.** The case `closed_python_submitters_keep_their_threads`.
- **Cost.** None.
