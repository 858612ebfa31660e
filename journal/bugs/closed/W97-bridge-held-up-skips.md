# W97: a bridge that was held up skipped fresh payments

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Its legacy node was paused for over half a `ttl`. Twenty payments that were a second old when that went on never crossed.
- **Cause:** The bridge read the time once a round, and took them to be dated too far ahead.
- **Fix:** It counts on from that reading for each part of a listing, and asks again once it is 30 s old. A round that has taken over a minute wraps nothing.
- **Test:** `a_reading_of_the_clock_is_counted_on_from_and_then_replaced`, and the case `bridge_held_up_skips_fresh_payments`.
- **Cost:** None.
