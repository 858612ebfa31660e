# T2083: the commands failed on a standard stream that was non-blocking

- **State:** fixed. 0.3.0 has it.
- **Found by:** a lead of a test of the clients and the API.
- **How it showed:** `submit`, `get` and `watch` ended with 3 once their reader was 64 kB behind. Input that was not there yet could not be read, and lines on standard error were dropped, which name what may still spread.
- **Cause:** The flag belongs to the pipe's end, so any program that shares that can set it. EAGAIN was taken for a failure.
- **Fix:** The commands read and write all three streams through one wrapper, which waits with `poll`. It leaves the flag alone. A node's log lines are not written through it, so that they cannot hold it up. The commands' are, since W2085.
- **Test:** The case `commands_fail_on_non_blocking_streams`.
