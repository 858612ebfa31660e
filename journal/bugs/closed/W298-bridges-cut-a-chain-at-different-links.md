# W298: two bridges that started together doubled whole chains

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** Two started 0.2 s apart, beside a chain that had begun an hour before. Of its last 200 payments, 136 became two transactions. There was no fault.
- **Cause:** Each left out the ancestors that were too old at the moment when it read them, and an ID depends on all its ancestors.
- **Fix:** A bridge works out the envelopes of expired payments too, and children name them. If the legacy node has forgotten the beginning of a chain, all bridges begin it at a round time (`horizon.rs`). An envelope that another bridge might not make waits for that bridge's. See [the decision](../../decisions/bridging-old-payments.md).
- **Test:** `a_chain_whose_beginning_has_expired_gets_the_bytes_that_it_would_have_had_before` and the next, `a_chain_that_is_older_than_the_legacy_pool_is_begun_at_a_round_time`, and the cases `bridges_that_start_together_double_whole_chains` and `bridges_double_a_chain_that_is_older_than_the_legacy_pool`.
- **What is not enough:** The first part alone only moves the race to the legacy pool's edge, which the stand-in hides, since it forgets nothing. Beside a legacy node that forgets, it doubled 2,597 of 2,610.
- **Cost:** A payment that is within two to four minutes of a `ttl` old at a bridge's start does not cross if neither pool has its parent. And the wait of 15 to 30 s.
