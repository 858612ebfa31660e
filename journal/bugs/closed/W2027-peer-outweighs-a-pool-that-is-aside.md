# W2027: a peer that is behind vouches for a pool that is there to be read

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A node started afresh by the runbook, beside a peer that was fetching a backlog and had the newest payment. Its digest counted 324 of 2,502, with the old pool in its folder.
- **Cause:** One marker stood for the whole pool, and new payments overtake a backlog.
- **Fix:** The node [reads the pools that are aside](../../decisions/losses-without-ids.md#reading-what-is-aside), and no peer vouches while anything in them is not back.
- **Test:** The case `replica_behind_at_a_clean_stop_vouches_for_a_fresh_start`, and `no_peer_vouches_for_what_remains_in_a_pool_that_is_aside_and_none_has_to_once_that_is_back`.
- **Cost:** One reading of the old pool at each start while it is in doubt. A node that has no room for all of it refuses until the operator removes it.
- **What the first fix missed:** A pool that was renamed during the reading was skipped. The reading now begins anew (`renaming_a_pool_that_is_aside_lets_a_peer_vouch`).
