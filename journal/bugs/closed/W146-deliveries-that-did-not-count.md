# W146: a node denied a backlog that was coming as orphans, or on a second link

- **State:** fixed.
- **Found by:** [the search with an oracle](../../../docs/simulator.md#the-search-with-an-oracle), and a lead of the testing of the clocks.
- **How it showed:** In seed 1003510, a listener denied what one of three diallers had shown, while children from it waited for their parents. In seed 1002506, a capped peer refused to compare on one link, and flooded its backlog on the other.
- **Cause:** A minority is believed once it delivers. Only what was admitted counted, and only on the link that had the record.
- **Fix:** At a node without outbound peers, an old orphan counts as an old stamp from the flood does. That counts too on any link on which the same peer is mute. They leave its stamps unproven while it has something overdue.
- **Test:** `protocol: a_child_is_not_denied_while_it_waits_for_a_parent_that_its_sender_has_shown` and `what_a_peer_floods_on_one_link_counts_where_it_refuses_on_the_other`.
- **Cost:** A peer can now do with an orphan what took it a late stamp. Those of an inbound peer beside an outbound one are still denied, as the promises allow.
