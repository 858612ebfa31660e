# T2074: each stale batch waited its own 10 s

- **State:** fixed. No release has had it.
- **Found by:** a test of the clients and the API.
- **How it showed:** With lines of 4 kB and a frozen node, `submit` stalled for 237 s beside a ready spare.
- **Cause:** After an unanswered batch, batches have 32 kB. So 1,000 lines ended eight at a time, each time after 10 s, and after 5 s more for each try at the frozen node.
- **Fix:** [One rule](../../decisions/stale-lines.md) for this and two other faults of T311's fix: the lines of one outage share one wait, and those behind the first to give way pass over the nodes that it could not reach.
- **Test:** `their_batches_share_one_wait`, and the case `stale_batches_each_wait_ten_seconds`.
