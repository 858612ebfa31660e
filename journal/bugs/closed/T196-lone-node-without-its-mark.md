# T196: a lone node was `busy` for good once `state.complete` was lost

- **State:** fixed.
- **Found by:** testing of the store.
- **How it showed:** `no peer has told this node the time`, at every start.
- **Cause:** A missing mark meant that a save had failed, perhaps the one that recorded a first peer.
- **Fix:** The mark is never removed from beside two intact copies. So two that agree that the node has had no peer are believed without it.
- **Test:** The case `lone_node_is_busy_for_good_without_its_mark`; `a_mark_that_a_lone_node_has_lost_is_told_from_one_that_it_has_removed`.
- **Cost:** None.
- **Left:** If a copy is lost as well, it still takes `tidewire forget peers`.
