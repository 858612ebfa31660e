# W2085: `watch` dropped its warning on a full, non-blocking standard error

- **State:** fixed. It is the rest of T2083.
- **Found by:** a test of the newest fixes to the clients.
- **How it showed:** `watch` skipped 200 expired payments without a word, and ended with 0.
- **Cause:** "May have expired unread" is a log line, which is said once. Those did not go through the wrapper that waits.
- **Fix:** The log lines of the commands that are clients go through it too. A node's do not.
- **Test:** The case `watch_drops_its_warning_on_a_non_blocking_stream`.
- **Cost:** A command waits for the reader of such a stream, as it does for that of a blocking one.
