# W304: an expired payment still had holders

- **State:** fixed.
- **Found by:** Testing against a record of clients' requests.
- **How it showed:** 30 s after expiry, `peers_holding` was 1, though that peer gave 404.
- **Cause:** Peers answer questions from all that they keep for each other, which is `max-clock-error` more.
- **Fix:** No holder of an expired stamp is counted (`denial/census.rs`).
- **Test:** `none_is_counted_once_it_has_expired`; on real nodes, `expired_payment_still_has_holders`.
- **Cost:** None.
- **Failed attempts:** None.
