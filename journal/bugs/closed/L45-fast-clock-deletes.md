# L45: a clock that gained without a step had payments deleted, though all peers refuted it

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A node whose wall clock and steady clock ran twice as fast hid its payments halfway through their lives, and then deleted them.
- **Cause:** Deleting went by the earlier of the node's own two clocks, whatever peers said.
- **Fix:** [The one rule](../../decisions/trusting-the-clock.md#one-range-of-times). Hiding and deleting stand still until the peers' time has caught up.
- **Test:** The case `fast_clock_deletes_though_all_peers_refute_it`, and `protocol: nothing_is_hidden_or_deleted_early_by_two_clocks_that_gain_while_peers_refute_them`.
- **Again:** The case still failed in about a third of its runs. The relay's thread overslept, and the node then met [L69](L69-stalled-with-a-fast-clock.md).
- **Cost:** [W106](W106-expiry-waits-for-wrong-peers.md).
