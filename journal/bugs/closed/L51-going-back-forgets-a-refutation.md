# L51: going back to `9969ad98` forgot that peers had refuted the clock

- **State:** fixed.
- **Found by:** an attack on the fix of [L37](L37-paused-machine.md) to [L42](L42-downtime-passes-for-a-correction.md).
- **How it showed:** A node that was three hours behind ran with that build while its peer was down, and then with this one. Each accepted payments that vanished.
- **Cause:** The fix of L42 no longer wrote `wrong-clock`, and the earlier build overwrites `expiry`.
- **Fix:** `wrong-clock` is written again for as long as peers have spoken against the clock, and is read if `expiry` has the old form or is damaged.
- **Test:** `node: a_refutation_outlasts_a_run_of_an_earlier_build_unless_it_is_damaged_too`. There is no case, since that takes both builds.
- **Cost:** One more small sync each second while the clock is refuted.
