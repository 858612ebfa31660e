# T194: each restart put the scrub off by half a `ttl`

- **State:** fixed.
- **Found by:** testing of the store.
- **How it showed:** With a `ttl` of 60 s and restarts 24 s apart, damage was not found in 54 s.
- **Cause:** A segment was due a period after this run had first listed it.
- **Fix:** It is due a period after its last admission. If that has passed, it is due within a quarter of a period.
- **Test:** The case `restart_puts_off_the_scrub`; `a_restart_does_not_put_off_a_deadline_and_one_that_has_passed_is_made_up_for_soon`.
- **Cost:** After a start, the older half of the pool is read in 15 minutes: by calculation 12 MB/s at the peak, twice the usual pace.
- **Not built:** The next multiple of the period. A deadline that fell into the downtime would be skipped.
