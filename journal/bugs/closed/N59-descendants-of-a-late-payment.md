# N59: a late payment's descendants never reached the legacy network

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A wallet's node was cut off for over half a `ttl`. Its payment of that time did not cross, nor did any later one of its chain, and nothing was logged.
- **Cause:** The bridge took all in the older half of the pool for having crossed.
- **Fix:** It sends the legacy node whatever is under a `ttl` old, unless that is misdated. No legacy node has forgotten such a payment, and it does not cross back, so nothing loops.
- **Test:** The case `descendants_of_a_late_payment_never_cross`; `one_that_is_over_half_a_ttl_old_does_not_keep_its_descendants_from_the_legacy_node`.
- **Cost:** A bridge that starts sends the whole pool, and not half.
