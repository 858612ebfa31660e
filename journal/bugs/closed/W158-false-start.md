# W158: a false start wiped out a listener's downtime, so it did not wait for its diallers

- **State:** fixed. A kill between the two saves was [W159](W159-kill-between-two-saves.md).
- **Found by:** the attack on the fix of [W142](W142-downtime-taken-for-none.md).
- **How it showed:** A listener was down for five minutes, ran for under half a second, and was started again. It then denied for up to 9 s what a dialler held.
- **Cause:** The time was saved at the first tick, and the list of diallers only half a second later.
- **Fix:** The list is saved as soon as the node runs. Saving it at the first tick was tried, and failed the case, since a stop can come before that.
- **Test:** The case `false_start_wipes_out_the_downtime`, and `protocol: and_though_it_has_had_a_false_start`.
- **Cost:** None.
