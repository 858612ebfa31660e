# W58: a step of the clock just after a new folder's first payment hid it

- **State:** fixed. It was seen once on a real node, in the attack on [W50](W50-restarts-keep-a-step-in-doubt.md).
- **How it showed:** A lone node's clock was set ahead within a moment of its first payment. After a restart it answered 404 for that.
- **Cause:** Nothing was saved until the tick after that payment, and by then hiding lagged the wall clock, so `expiry` was never written. A kill before that tick left the same.
- **Fix:** A start with an empty pool and no time on record writes `expiry` at once. That file now counts even without `time`, unless the pool is empty.
- **Test:** `node: nor_if_that_came_before_the_time_of_its_first_payment_was_saved`, which gets a 404 without it.
- **Cost:** One small write at such a start, which is not synced.
- **Attacked:** 40 new real nodes had their clocks set three hours ahead within 0.2 s of their first payment, or after a stop or kill just then. Each served it in two more runs. The same without the fix was not run.
