# H128: a log that took no writes hung the node

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** With a full pipe on standard error, one ban ended all answers, even `/healthz`. At the line `ready` the relay stopped instead. A full socket of journald and a file on a hung disk did the same. A node that had failed never ended, so nothing restarted it.
- **Cause:** Each line was written by the thread that logged it. [T38](../open/T38-stop-on-a-hung-disk-is-late.md) had seen to that only for the last warning of a stop.
- **Fix:** One thread writes the log, from a queue of 1 MiB that drops the oldest lines and counts them (`tidewire/src/logs/queue.rs`). The end of the process waits up to 16 s for it, after a signal, an error or a panic. [The decision](../../decisions/log-formats.md#a-thread-of-its-own) has the options.
- **Test:** The six cases `stalled_log_…` and `stalled_journal_…`, all of which fail on `5d1a3c28`, and `a_log_that_returns_gets_the_newest_records_in_order_and_the_rest_are_counted`. No test has a panic beside a stalled log.
- **Cost:** One more thread. A log that is behind loses what is queued at a kill. A value in the journal is cut at 16 KiB.
