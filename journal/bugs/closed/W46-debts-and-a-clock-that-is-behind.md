# W46: a node whose clock was behind kept no debts

- **State:** fixed. It has been shown only in stories. A random search found it, after [W43](W43-debts-expire-by-a-wrong-clock.md).
- **How it showed:** A node's clock was ten minutes or three hours behind. A payment's only holder was linked with it meanwhile, and left without delivering. Once the clock had been put right, the node denied the payment.
- **Cause:** The stamps that are opened with a peer end a little after the present by the wall clock. So those of the real present were not open: what a peer showed there left no debt, and a debtor passed for covered, which ended its old one.
- **Fix:** While the clock is refuted, no debt ends, and the open stamps reach as much further as the folder or the peers show it to be behind, up to a `ttl`.
- **Tests:** `protocol: a_debtor_is_not_covered_by_a_clock_that_is_behind` and `what_is_shown_to_a_node_whose_clock_is_behind_is_owed_too`.
- **Cost:** None that was seen. Such a node is not ready anyway.
- **Attacked:** With some 2,500 random stories of clocks up to 30 h out, restarts, new keys, pauses, cuts and a debtor that comes and goes. A clock behind by more than a `ttl` showed [W53](W53-clock-behind-by-more-than-a-ttl.md).
  A debt can still end if half or more of the node's peers have wrong clocks too, so that they do not refute its own: [W59](W59-debts-among-wrong-clocks.md).
