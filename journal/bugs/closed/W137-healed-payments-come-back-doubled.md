# W137: after a cut of over a minute, a node's payments all came back as second transactions

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** 200 of 200 left by one bridge, and were wrapped again by the other.
- **Cause:** Their old stamps travel by repair, and the legacy flood overtook them. The second bridge found them late, and took a step.
- **Fix:** A payment that another bridge would stamp later goes to the legacy network only 15 s after its admission, and its descendants behind it (`bridge/src/spreading.rs`). That goes by the time of the node's peers, since its own clock may be behind.
- **Test:** The cases `healed_payments_come_back_doubled`, `listing_again_sends_late_payments_at_once` and `healed_payments_doubled_by_a_slow_clock`; `one_that_another_bridge_would_stamp_later_goes_to_the_legacy_node_only_once_it_has_had_time_to_spread`.
- **Cost:** Those 15 s, and up to 100 MB. An envelope that takes longer to reach another bridge is still doubled, as any payment that is over a minute late may be.
