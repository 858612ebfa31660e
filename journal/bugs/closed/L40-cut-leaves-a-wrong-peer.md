# L40: a cut that left one peer with the same error ended a refutation

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** Two of a node's three peers refuted its clock, and were then cut off. Within a second it accepted payments that vanished, or deleted its pool.
- **Cause:** Each count replaced the last, however few votes were left.
- **Fix:** [The one rule](../../decisions/trusting-the-clock.md#one-range-of-times). A word is outvoted only by more than half as many votes as there were when it was said, and never by inbound peers if outbound ones said it. The folder keeps that number. A tie counts as a word too.
- **Test:** The case `cut_leaves_one_peer_that_confirms_a_refuted_clock`; `protocol: a_cut_that_leaves_a_node_with_a_peer_that_shares_its_error_ends_no_refutation`, `a_tie_outlasts_the_peer_that_was_against_the_clock_and_no_stranger_ends_it`.
- **Cost:** A node whose wrong peers leave stays `busy` until enough others have come, or for a lifetime. [The runbook](../../../docs/runbook.md#a-wrong-clock) says how to end that.
