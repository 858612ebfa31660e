# L5: two nodes that stopped together vouched for each other

- **State:** fixed.
- **How it showed:** Both logged that every peer held the whole pool. Both were emptied, as the runbook allowed, and the payment was gone.
- **Cause:** Agreement in a comparison passed for a promise to keep. But the peer might be stopping too, or not have synced.
- **Fix:** A peer [confirms by a message of its own](../../../docs/protocol.md#handing-over), once it has synced, and never after it has begun to stop or has just met damage. So each promise is covered by the promiser's own handover, and the last node to stop warns. What arrives during a handover needs no cover, since the node no longer promises to keep it. A stopping node refuses the probes of peers of 0.1.0, which would count on it.
- **Test:** `protocol: stopping.rs`, from `of_two_nodes_that_stop_at_about_the_same_time_one_at_most_counts_on_the_other` on.
- **Cost:** Message 26 and feature 16. One quiet stop among three nodes took 0.26 s, against 0.06 s. Beside peers of 0.1.0, or when all stop together, a stop takes 4 s and warns.
- **Attacked:** 3,000 seeds of three to six nodes that all stop within 1 to 15 s, with unshared chains, late reads, and failing reads, syncs and room, and each pool removed on its all-clear. Nothing was lost (`rolling_stops.rs` keeps 300).
  Three runs in which two to five of five real nodes stopped together, again and again, beside cuts, bad disks and losses of power, lost nothing, though each pool that might be removed was.
