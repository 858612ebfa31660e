# L1207: a data folder that went back without its pool made no dead letters

- **State:** fixed.
- **Found by:** following up a lead of an earlier test.
- **How it showed:** `pool` had its own volume, and the rest went back to a snapshot. 20 payments that had been accepted since expired without a word.
- **Cause:** What lay in the log beyond the pledge passed for something that had had no OK.
- **Fix:** It counts as pledged. So that a kill leaves nothing there, the head is written just before each write to the log. See [the decision](../../decisions/letting-go.md).
- **Test:** The case `data_folder_that_goes_back_makes_no_dead_letters`, and `no_failed_call_with_any_ending_after_it_loses_an_accepted_payment`.
- **Cost:** One write of 512 B to the system's cache for each write to the log, and a sync each second, also at a node without clients. On two volumes, a loss of power and a `ttl` of downtime make letters of the last second's relayed payments. A repeat of what a peer had sent before the snapshot is still forgotten with it.
