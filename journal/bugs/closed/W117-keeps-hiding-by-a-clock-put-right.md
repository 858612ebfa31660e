# W117: with its clock put right, a node went on hiding a payment that had not had its `ttl`

- **State:** fixed.
- **Found by:** an attack on the fix of [W108](W108-restart-after-a-small-step-back.md).
- **How it showed:** A lone node came back from a reboot ahead by almost twice `max-clock-error`, and hid its oldest payment. It was put right and restarted, and still answered 404.
- **Cause:** Hiding does not follow a step back of up to twice that error, since a clock may go from as far ahead to as far behind as is allowed. That had always held in a run, and W108's fix carried it over a restart.
- **Fix:** If hiding had leapt ahead of the reckoning on the wall clock's word alone, it stands only for a step of up to once the error. That leaves a whole `ttl`.
- **Test:** The case `restart_keeps_hiding_by_a_clock_put_right`, and `protocol: what_a_clock_hid_after_a_reboot_comes_back_if_that_was_further_ahead_than_is_allowed`.
- **Cost:** None.
