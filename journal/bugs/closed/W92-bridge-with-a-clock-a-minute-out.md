# W92: a bridge whose node's clock was 70 s out doubled nearly every payment

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Of 300 punctual payments, over 230 became two transactions, though the network allows that error.
- **Cause:** It chose the step by its node's clock, with a margin of 60 s.
- **Earlier fix:** A payment gets its own time for a stamp if it is punctual by the node's clock, its peers' or the bridge's machine's (`bridge/src/status.rs`). If the node does not take that stamp, the payment waits, for a minute at most, and is not given another. Nothing is wrapped by a clock that is [unconfirmed or disputed](L43-client-stamps-by-an-old-vote.md).
- **A node that is only dialled:** Its status now says how far it is ahead of most inbound peers, and the bridge counts that if there is no better word. Anyone may dial, so it counts only within the error that is allowed.
- **Why it was thought impossible:** Take a lone node and its bridge. In one run their clock is 70 s ahead, and the payment is punctual. In the other it is right, and the payment is 70 s late. They see the same in both, and other bridges keep the payment's time in the first and take a step in the second.
  Choosing for the first was tried, and [doubled late payments with no fault](W119-right-clocks-double-late-payments.md). Waiting for a peer would stop a bridge whose node is cut off.
- **Its cost:** A bridge whose node is nearly two minutes out leaves payments to the others for up to a minute. Bridges whose clocks differ agree less often on payments that are late.
- **Fix:** The two histories had different right answers only because a node refused old stamps. With imports the stamp is always the payment's own time: [the bridge's second design](../../decisions/bridge-without-a-clock.md).
- **Test:** `so_does_every_other_payment`, `two_bridges_that_cannot_hear_of_each_other_make_the_same_transactions`, and the case `bridge_with_a_clock_a_minute_out_doubles_every_payment`.
- **Cost:** A late payment lives less long. A bridge needs the operator's rights at its node, and all bridges must be upgraded together.
