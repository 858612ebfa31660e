# T319: after one node's `clock`, a distant spare was never tried

- **State:** fixed. The fix of [T309](T309-dead-spare-behind-a-proxy.md) caused it.
- **Found by:** testing of the fixes for clients.
- **How it showed:** `submit --whole` ended with status 3 beside a sound spare that took 1.2 s to answer.
- **Cause:** The new glance had the second that is meant for when another node's allowance goes unused.
- **Fix:** Otherwise it has as long as any request.
- **Test:** The case `submit_never_tries_a_distant_spare_after_clock`.
- **Cost:** None.
