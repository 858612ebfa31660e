# L6: a stop gave its all-clear for stamps that it had not compared

- **State:** fixed.
- **How it showed:** After a clock had been 3 h wrong, the log said that the peer held the whole pool. It held 0 of 100.
- **Cause:** The handover compared only what a probe does: nothing beyond the span, and nothing within a margin that a peer's clock could widen to half the `ttl`. A range that could not be read was sent with the hash 0, which is an empty peer's. And a pool that the clock hid passed for empty.
- **Fix:** The handover reaches to the last stamp held, and its margin is at most the clock error and 2 s. It begins again when hidden or quarantined transactions come back. What cannot be read stays unconfirmed, and a pool with a file in quarantine gets no all-clear. Only a pool that hides nothing is empty.
- **Test:** `protocol: stopping.rs` (the last three); `a_pool_that_the_clock_hides_does_not_pass_for_an_empty_one`.
- **Cost:** A node that holds stamps too far ahead for any peer takes 4 s to stop, and warns. So does one that has been down for over a `ttl` and finds no peer.
- **Attacked:** A hole. A clock that was 3 h ahead went on hiding the pool while [the word of inbound peers waited](W11-stranger-revives.md), or while half of the peers shared its error. The handover compared the rest, and gave its all-clear. Now none is given while the clock hides something and most peers have not confirmed it (`what_a_clock_hides_while_…`, and the two stories after it).
- **Attacked again:** A second hole. At a node with only inbound peers, two that shared its wrong clock outnumbered the honest one, and it gave the all-clear for a pool that it hid. Now that takes the same votes as deleting does, in which all inbound peers have one (`so_does_what_a_clock_hides_that_all_but_one_…`). It costs this: while a node hides what expired in its downtime, an inbound peer whose clock is behind can withhold the all-clear, if the node has one outbound vote or none.
