# N93: By the packages' advice, a payment made in a long outage was never paid

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A gateway got `Unconfirmed` ten times in a row, while both nodes were ready and said `clock`.
- **Cause:** `clock` was treated as `busy`.
- **Fix:** The new error `Outdated`, for the payment and its descendants: at once if every node says so, and else at the end of the patience. A confirmed clock must agree. Rust has `is_outdated`.
- **Test:** The case `stale_payment_stays_unconfirmed_for_ever`; the row `outage_outlasts_the_stamps` of `clients/tests/faults.py`.
- **Other options:** To demand every node's word would never end beside a spare that is dead for good.
- **Cost:** A status request after each batch with a `clock`.
