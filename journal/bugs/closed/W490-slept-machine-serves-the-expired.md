# W490: nodes whose machine had slept served what had expired meanwhile

- **State:** fixed.
- **Found by:** reading [the rules of time](../../decisions/clock-rules.md), which gave it as a cost.
- **How it showed:** A lone node and a pair on one machine slept for longer than a `ttl`, and then answered 200 for an expired payment.
- **Cause:** The steady clock stands still in a suspend, so that looked like a step of the wall clock, which nobody but unstepped peers can confirm.
- **Fix:** The node reads the boot clock too, which goes on. Hiding counts the sleep at once, and deleting waits as after a reboot: see [time-service](../../decisions/time-service.md).
- **What is left:** A virtual machine that is paused with all its clocks, and then stepped. It reads just like a slow clock that is put right, which is [L10](../open/L10-one-wrong-clock.md), and keeping comes first.
- **Test:** The case `slept_machine_serves_what_has_expired`, and `what_expired_during_a_sleep_is_not_served_and_is_deleted_once_peers_confirm_the_clock`.

**The first fix left a moment.** Its case failed in one full run. The API was told that expiry had caught up after any tick, but the relay skips a tick that follows another within milliseconds of its steady clock, as the first after a sleep can.
Now that tick always runs. By reading, a sleep that began between the reading of the clocks and the look at the boot clock was lost altogether, so the look now comes first. Neither was made to happen on purpose.
