# W52: a slow stop passed for a clock that had been set ahead

- **State:** fixed. The fix for [W44](W44-clock-set-ahead-during-a-downtime.md) had caused it.
- **How it showed:** By reading, and then on real nodes with a `max-clock-error` of 1 s. A listener's stop waited 5 s for a frozen dialler to hang up. After a restart it served a payment for 15.8 s that was due to expire in 11.
  It takes a `max-clock-error` that is shorter than that wait, so the default is not affected.
- **Cause:** The file `expiry` paired the time of the last tick with the uptime at the end of the stop. So the next run found the wall clock ahead of it.
- **Fix:** The time that has passed since that tick is added.
- **Test:** `node: a_slow_stop_does_not_pass_for_a_clock_that_was_set_ahead`.
- **Cost:** None.
- **Attacked:** Its case was run again on real nodes, and with the listener frozen or killed during its stop, frozen before it, or its clock stepped meanwhile. Each time the payment was hidden 0.1 s after it was due.
