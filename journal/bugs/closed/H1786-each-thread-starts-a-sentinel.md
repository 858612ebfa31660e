# H1786: Python's threads each started a sentinel

- **State:** fixed. No release has had it. It came with [the sentinel's file](../../decisions/speed-of-the-clients.md).
- **Found by:** a test of that change.
- **How it showed:** 128 threads whose first payments came together left about 60 shells and 180 open files.
- **Cause:** A sentinel was known only once its shell had started, which takes milliseconds.
- **Fix:** One thread starts it, and the others wait. They do so for 5 s at most, since a signal's handler may have interrupted that thread.
- **Test:** The case `python_threads_each_start_a_sentinel`.
