# W1506: a replica that was behind vouches for a loss

- **State:** fixed for a peer that has left, or has been behind for 30 s. The rest is [W1803](../open/W1803-replica-that-is-still-linked.md).
- **Found by:** reading the fix of [W1500](W1500-damage-to-the-newest-segment-is-denied.md) for its limits.
- **How it showed:** One of two peers was paused, and was killed a second after the other had brought 100 payments. That other was retired. The node was killed and lost one of them, and gave 404 once the first peer was back.
- **Cause:** A replica counted as having whatever came while it was linked and not full.
- **Fix:** The node notes how far comparisons had confirmed a replica when it left. For a later loss, it vouches only together with all that were linked since. See [the decision](../../decisions/losses-without-ids.md#replicas-that-cannot-vouch).
- **Test:** The case `replica_that_was_behind_vouches_for_a_loss`, and `one_that_left_before_the_last_was_confirmed_vouches_only_with_the_others_that_were_linked_then`.
- **Cost:** If all peers die just before such a loss, all of them have to be back, where one was enough.
