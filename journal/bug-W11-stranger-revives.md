# W11: a stranger that was first to tell the time revived expired transactions

- **State:** fixed for a node that has an outbound peer. Open where a stranger is its only peer.
- **How it showed:** After a downtime, an inbound peer said that it was 1970. The node served what had expired, and went on after an honest peer had confirmed its clock.
- **Cause:** A refutation moved the believed time back for good, and the stranger's vote then kept the reckoning from moving it on.
- **Fix:** Inbound peers alone bring nothing back while the node's dials are under way, for 10 s at most. Once most outbound peers confirm the clock that it started with, it believes that again.
- **Test:** `a_stranger_that_is_first_to_tell_the_time_revives_nothing`, and the story after it.
- **Cost:** A node whose clock is ahead, and whose dials hang, shows its pool that much later. It denies nothing meanwhile. A node that has only inbound peers still believes them if they all agree: it cannot tell that from a clock that is wrong.
- **Attacked:** At a node with only inbound peers, what the stranger had revived stayed for as long as it did, however many honest peers came. Now most inbound peers can confirm the clock (`strangers_and_clocks.rs`). Strangers that have at least half of such a node's links, and came first, still keep alive what expired in its downtime. For a lone one no fix is possible: the node hears just the same as in [W9](bug-W9-refuted-clock-forgotten.md), where it must show the pool. `a_stranger_that_is_a_nodes_only_peer_revives_nothing` is expected to fail. One seed or pin that answers prevents it.
