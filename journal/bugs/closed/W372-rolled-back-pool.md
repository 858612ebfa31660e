# W372: a node whose pool has gone back to a snapshot denies what it has accepted since

- **State:** fixed by [the pledge](../../decisions/pledge.md), also after a kill or a loss of power, and for a snapshot of a running node (`pool_goes_back_to_a_snapshot_of_the_same_run` and its variants). A rollback of the whole folder is [W473](../open/W473-whole-folder-goes-back.md). The rest of this page is as of 0.2.1.
- **Found by:** testing of the operator's tools.
- **How it showed:** The volume of a network of one was returned to a snapshot, and the rest of its folder stayed. The node logged nothing, and gave 404 for a later payment.
- **Cause:** Only another tag counted as [another pool](W349-vanished-pool.md).
- **Fix:** A clean stop notes where the pool ends, in `state.pool-end`. If the next start finds an undamaged pool that has not got there, the later one counts as vanished (`state/rollback.rs`).
- **Test:** The case `rolled_back_pool_is_denied`. `rolled_back_pool_is_denied_after_a_kill` is expected to fail.
- **Not built:** To look for the unconfirmed submissions at every start. A kill can take one that was never accepted, and a network of one would then refuse all stamps.
- **What is left:** To keep the last synced position in `state`. The store does not give that out yet, and it would still lag by a save. Nothing can notice a rollback of the whole folder.
- **Cost:** One small file at each stop, which is not synced.
