# T246: a dead machine's streams kept a customer's `open-reads`

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A ledger with `open-reads = 8` and eight streams lost its power. Its standby got 429 for the four minutes that were watched.
- **Cause:** Only a client that had closed its side gave way. A keepalive does not run while a heartbeat is unacknowledged, and the kernel retries that for a quarter of an hour.
- **Fix:** Every 5 s a reader's connection asks the kernel. After three unanswered packets in a row it may be gone, and so ends when another read would get 429 for its sake.
- **Test:** The case `dead_ledgers_streams_lock_its_standby_out`.
- **Not built:** `TCP_USER_TIMEOUT`. Linux applies that also to a client that is alive and does not read, so it would have broken off every ledger that pauses.
- **Cost:** One system call for each such reader every 5 s. A read to which nothing is written still lasts for its `wait`, or until three keepalives have failed.
