# W373: a holder that was back without its pool settled a circuit's debt

- **State:** fixed. The fix of [T292](T292-restart-beyond-a-full-node.md) had caused it.
- **Found by:** testing of that fix.
- **How it showed:** The holder of a backlog was killed amid a crossing, and started without its volume. Its empty pool was covered. When it was stopped to mount that, the puller gave 404 for payments that it had been shown.
- **Cause:** It had the same way as before. Only a pool that could not be read changed that.
- **Fix:** So does one that lacks [vanished submissions](W349-vanished-pool.md) (`may_get_some_back` in `holdings/vanished.rs`).
- **Test:** The case `holder_without_its_volume_settles_a_circuits_debt`.
- **Not changed:** A direct peer that is back without what it has shown and not named still settles its debt, as the promises allow. So does a far end that has lost only what others had confirmed.
- **Cost:** If that pool never comes back, the debt stays until it expires.
