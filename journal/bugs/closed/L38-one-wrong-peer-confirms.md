# L38: one peer with the same error confirmed a clock for a lifetime

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** Two nodes started three hours behind, and the first was put right. The second went on accepting, and those payments vanished when it was put right too.
- **Cause:** That of [L37](L37-paused-machine.md), with no pause.
- **Fix:** [The one rule](../../decisions/trusting-the-clock.md#one-range-of-times).
- **Test:** The case `one_wrong_peer_confirms_a_clock_for_a_lifetime`, and `protocol: a_peer_that_has_confirmed_a_clock_refutes_it_once_its_own_is_put_right`.
- **Cost:** Both are `busy` until both are right.
