# W92: a bridge whose node's clock was 70 s out doubled nearly every payment

- **State:** fixed, unless the node has no peer with a better clock and the bridge shares its wrong one. No fix is possible there: see below.
- **Found by:** testing of the clients.
- **How it showed:** Of 300 punctual payments, over 230 became two transactions, though the network allows that error.
- **Cause:** It chose the step by its node's clock, with a margin of 60 s.
- **Fix:** A payment gets its own time for a stamp if it is punctual by the node's clock, its peers' or the bridge's machine's (`bridge/src/status.rs`). If the node does not take that stamp, the payment waits, for a minute at most, and is not given another. Nothing is wrapped by a clock that is [unconfirmed or disputed](bug-L43-client-stamps-by-an-old-vote.md).
- **A node that is only dialled:** Its status now says how far it is ahead of most inbound peers, and the bridge counts that if there is no better word. Anyone may dial, so it counts only within the error that is allowed.
- **What no fix can do:** Take a lone node and its bridge. In one run their clock is 70 s ahead, and the payment is punctual. In the other it is right, and the payment is 70 s late. They see the same in both, and other bridges keep the payment's time in the first and take a step in the second.
  Choosing for the first was tried, and [doubled late payments with no fault](bug-W119-right-clocks-double-late-payments.md). Waiting for a peer would stop a bridge whose node is cut off. A test in `status.rs` is expected to fail.
- **Test:** `so_it_does_if_only_those_who_dial_the_node_know_better`, `a_punctual_payment_gets_its_own_time_whatever_the_nodes_clock`, `a_punctual_payment_keeps_its_time_though_the_nodes_clock_is_over_a_minute_ahead`, `nothing_is_wrapped_by_a_clock_that_no_other_confirms`, and the case `bridge_with_a_clock_a_minute_out_doubles_every_payment`.
- **Cost:** A bridge whose node is nearly two minutes out leaves payments to the others for up to a minute. Bridges whose clocks differ agree less often on payments that are late.
