# T292: a clean restart at either end of a circuit could end denials

- **State:** fixed. The fix of [W344](W344-backlog-beyond-two-full-nodes.md) had caused it.
- **Found by:** testing of the fixes of denials.
- **How it showed:** A backlog was crossing a full node, and its holder or its puller was restarted. With every node up and equal pools, the puller and its peer refused 404s and digests until expiry.
- **Cause:** Only a later circuit along the very same links could settle a circuit's debt. A restart makes new links, and the saved debt did not say which circuit had left it.
- **Fix:** A circuit's *way* now goes by where each of its nodes runs, which is what proves a direct peer too (`links/circuits/ways.rs`). The debt is saved with it. [The decision](../../decisions/ways-of-circuits.md) has the options.
- **Test:** `denials_come_back_whichever_node_of_the_way_restarts`, and the cases `restart_leaves_a_circuits_debt_unsettled` and `restart_of_the_puller_leaves_a_circuits_debt_unsettled`.
  `but_not_by_a_clone_of_the_holder_nor_while_that_cannot_read_its_pool` guards the other side.
- **Wrong guess:** That the debt was the only cause. With it settled, the first case still failed at a listener that has no outbound peer, and so did its control. That is [T301](../open/T301-no-way-but-a-full-node.md), which keeps that case.
- **Cost:** One more hash for each node of an opening, and 25 bytes for each such debt. Its old form is still read. An end can tell that a far end is the one that it has met through that carrier earlier in the same boot.
- **Left to [T33](T33-unproven-for-a-lifetime.md):** A reboot of a node along the way, a carrier of an older release, or a crossing that goes on by another way.
