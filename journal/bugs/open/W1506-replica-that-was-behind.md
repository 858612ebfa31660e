# W1506: a replica that was behind vouches for a loss

- **Kind:** Wrong answers
- **Summary:** After a crash and damage to its newest segment, or with a replaced pool, a node denies a lost payment once it has caught up with a peer that was linked when that came, but never got it. It takes every other holder to be away.
- **State:** open. It is what is left of [W1500](../closed/W1500-damage-to-the-newest-segment-is-denied.md), where any peer would do.
- **Found by:** reading that fix for its limits.
- **How it showed:** One of two peers was paused, and was killed a second after the other had brought 100 payments. That other was retired. The node was killed and lost one of them, and gave 404 once the first peer was back.
- **Cause:** A [replica](../../decisions/losses-without-ids.md) counts as having whatever came while it was linked and not full.
- **Not built:** To count only what each replica has confirmed. Comparisons lag by seconds, so under load no peer could vouch for a cut file's end, and every such loss would refuse until expiry. Letting only the best of them vouch would do, but then the node has to meet that very peer again.
- **Test:** The case `replica_that_was_behind_vouches_for_a_loss` is expected to fail.
