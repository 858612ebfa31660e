# W337: a node accepts by a clock that half of its peers refute

- **State:** fixed. A refuted clock accepts only while [a time service](../../decisions/time-service.md) speaks for it. The cases are `node_accepts_by_a_refuted_clock` and `one_slow_seed_of_two_stops_no_synchronised_node`. The rest of this page is from before that.
- **Found by:** Reading the documents against the promises. The API's page gave a part of it as an exception.
- **How it showed:** A real node and one of its two seeds were an hour ahead. The node reported that error, was unready, and answered `accepted` to a payment stamped by its clock. It still did once both seeds were dead, where a cut-off node with a refuted clock is promised to be `busy`. That was so in two runs of two. With both seeds right it was `busy`.
- **Cause:** `refusal` in `clock/mod.rs` lets a refuted clock accept if it is said to be ahead by at most `ttl - max-clock-error`, unless most votes say so and most links do not bear it out. That was the fix of [T13](T13-one-netgroup-is-outvoted.md).
- **What it risks:** No loss is known: such a payment spreads, and is kept for longer. A node with a right clock takes no child of it from a client until its stamp has come.
- **Fix:** None. To refuse whenever the clock is refuted would bring T13 back: one wrong peer of two would stop a node whose clock is right.
- **Test:** The case `node_accepts_by_a_refuted_clock` is expected to fail.
- **Failed attempt:** `08840396` refused whenever the clock is refuted, and the case passed. But three tests failed in which the node is right and must accept, such as `one_outbound_peer_and_a_stranger_do_not_outvote_three_in_one_netgroup`.
  The node hears the same in both histories. One slow clock in a network of three would stop all payments, for up to a lifetime after it has gone. That is worse than a payment that is kept for too long, so `99314072` took it back.
