# T205: the scrub could not cover the runbook's largest pools

- **State:** fixed.
- **Found by:** testing of the store, by reading.
- **How it showed:** It read at most 16 MiB every half second, which is 112 GiB in half a `ttl`. The runbook goes up to 400 GiB.
- **Cause:** The limit on making up for lost time was fixed.
- **Fix:** It is twice the pool's usual pace, and at least what it was.
- **Test:** `a_pool_that_is_large_for_its_period_is_read_in_larger_steps`. No pool of that size was tried.
- **Cost:** Longer steps keep the compactor from other work for longer.
