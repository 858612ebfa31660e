# W70: on waking from a pause, a node served what had expired long before

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A request that was sent 15 s after a payment's expiry, just before the node was resumed, got the payment. A lone node counted it in a whole digest.
- **Cause:** Only the relay's thread moves expiry on, and the API could run first. The same held for as long as that thread hung.
- **Fix:** The API knows how long ago expiry was last moved. If that is over a second, and could take something that an answer would show, it waits for the relay. That holds for lookups, waiters, digests and all feeds.
- **Test:** The case `expired_is_served_on_waking_from_a_pause`, and `node: nothing_is_shown_that_has_expired_while_the_relay_stood_still`.
- **Cost:** While the relay's thread hangs, such a request gets `busy` after 15 s, and such a stream ends. Others are answered as before.
