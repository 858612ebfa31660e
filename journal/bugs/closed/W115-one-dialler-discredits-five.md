# W115: one dialler that shared its error made a listener deny what it had accepted

- **State:** fixed.
- **Found by:** an attack on the fix of [L37](L37-paused-machine.md) to [L42](L42-downtime-passes-for-a-correction.md).
- **How it showed:** A listener came back from a reboot three hours ahead, and five diallers refuted that. Once a sixth came from its own host, it was ready, and answered 404 for its payments, and `clock` for a repeat.
- **Cause:** The fix of [N47](N47-dialler-in-1970.md) let one confirming peer discredit every earlier time.
- **Fix:** An earlier time stays credible if most inbound peers say it, and the node's own reckoning shows that it may be right. A reckoning that was begun from those very peers does not count.
- **Test:** The case `one_wrong_dialler_makes_a_listener_deny_its_pool`, and `protocol: one_dialler_does_not_discredit_most_others_if_the_reckoning_bears_them_out`.
- **Cost:** [W11](W11-stranger-revives.md) takes most inbound peers, and not all. A listener with a new folder that is ahead still believes one dialler that shares its error, and denies what the others hold: it hears the same as in N47.
