# L43: the client stamped by a vote from before a pause

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A node's machine was paused for longer than a `ttl`, with its clocks halted, and its line was not back at once. `submit`, on a machine whose clock was right, printed an ID. The payment vanished when the node's clock was put right.
- **Cause:** For 10 s the node took its dead link for alive, and gave that peer's old word as `clock_ahead_ms`. The client put that above its own clock. No limit on a vote's age closes that, since the node's clocks have not seen the pause.
- **Fix:** Against its own clock, a client believes the peers only in a second status, which shows the same difference of the clocks and is asked for 4 s later, or 12 s if the node has not caught up. By then a silent peer no longer counts, also at a node of an earlier release (`client/src/clock.rs`). A reading is also no longer counted on from after the client's own machine has slept. The bridge and the examples follow the same rule.
- **Test:** `nothing_is_stamped_by_a_vote_from_before_a_pause`, the tests in `clock.rs`, and the case `client_stamps_by_a_vote_from_before_the_pause`.
- **Cost:** A client whose own clock is out by over `max-clock-error` waits 4 s, or 12, before its first stamp at each node.
