# W54: a second step of a lone node's clock took what it had accepted after the first

- **State:** fixed. The fix for [W50](W50-restarts-keep-a-step-in-doubt.md) had caused it.
- **How it showed:** Lone real nodes with a `ttl` of 10 s had their clocks set ahead two or three times, and were restarted now and then. Four of ten answered 404 for payments that they had accepted under 10 s before.
- **Cause:** A lifetime after the first step, the file `expiry` no longer counts, so the next run hid by the wall clock. But that had been stepped again, since payments had been accepted by it.
- **Fix:** While hiding lags the wall clock, the file `clock-steps` has the last reading by each setting of it. A start hides by the earliest that is not a lifetime old.
- **Test:** `node: a_second_step_does_not_hide_what_was_accepted_after_the_first`, which fails if the file is not read. The same real nodes, and six more with several steps, then denied nothing.
- **Cost:** One more small file, which 0.1.0 ignores. A lone node that is restarted serves what has expired by the new time for up to a lifetime after the last step, and not the first.
- **Attacked:** In unit tests. A draft that was left behind, starts amid 200 saves, and a line from another boot did no harm. Damage and a full disk showed [W57](W57-steps-lost-to-damage.md).
- **Since [L42](L42-downtime-passes-for-a-correction.md)** all such evidence is in `expiry` and its copy. The tests are now `protocol: after_two_steps_and_a_restart_hiding_goes_by_the_earliest_setting_that_still_counts`.
