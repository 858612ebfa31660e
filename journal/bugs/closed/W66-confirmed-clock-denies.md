# W66: with a wrong clock that had once been confirmed, a node was ready and denied all that its peer accepted

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** It gave 404 for payments that its only peer had accepted seconds before, and an empty digest as whole, whether it was ahead or behind.
- **Cause:** That of [L37](L37-paused-machine.md). Nothing refuted the clock, so the proof did not lapse.
- **Fix:** [The one rule](../../decisions/trusting-the-clock.md#one-range-of-times). A node denies nothing while any credible time contradicts its clock.
- **Test:** The cases `wrong_clock_in_doubt_denies_the_present` and `clock_ahead_confirmed_once_denies_everything`, and `protocol: a_peer_that_has_confirmed_a_clock_refutes_it_once_its_own_is_put_right`.
- **Cost:** That of L37.
