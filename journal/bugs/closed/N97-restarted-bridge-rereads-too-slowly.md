# N97: a restarted bridge lost the payments that were made while it read the legacy pool again

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** At 1,500 payments a second, with a peer 250 ms away, none of the 15,000 that followed a restart ever crossed.
- **Cause:** Each round took 1,000 payments from the legacy link, even if all had crossed, and waited for a listing, which takes two round trips to the slowest peer. New payments were too old by the time that their turn came.
- **Fix:** What the node holds is dropped as it is read, with no listing. For the rest, one listing serves all that came before it ([T199](T199-bridge-cannot-carry-the-peak.md)). See [the decision](../../decisions/bridging-old-payments.md).
- **Test:** `a_backlog_takes_no_listing_for_each_batch_whether_or_not_it_has_crossed`, and the case `restarted_bridge_loses_payments_while_it_rereads`.
- **Cost:** Up to 64 MiB for each legacy link, and as much for the queue. To pass over the pool still takes as long as the legacy line needs to bring it.
