# W2077: the sentinel named only the first few hundred payments in a shared pipe

- **State:** fixed.
- **Found by:** a test of the clients and the API.
- **How it showed:** `node program 2>&1 | logger` was killed, and 425 of 10,000 payments were named.
- **Cause:** Node.js had made the pipe non-blocking at its first `console.log`. `awk` got EAGAIN once the reader was 64 kB behind, and ended.
- **Fix:** In both packages, `awk` only picks the IDs. The shell writes each line, which is short enough to go whole or not at all, and tries again for a minute.
- **Not chosen:** To open `/dev/stderr` anew gives a blocking pipe, but fails for a socket, which is what systemd gives.
- **Test:** The case `typescript_sentinel_loses_names_in_a_shared_pipe`.
- **Cost:** One write for each name, after the program has died.
