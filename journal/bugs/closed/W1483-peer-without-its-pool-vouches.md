# W1483: a peer that has given up its pool vouches for another's

- **State:** fixed.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** A node whose old pool lay aside denied what that held, once a peer that had lost its own had had `pool-has-vanished` removed. So it did if both pools were replaced before the upgrade from 0.3.0.
- **Cause:** Such a peer keeps the names by which it is known as a replica. And a start without the file `replicas` took the new pool for the old one.
- **Fix:** No replica vouches for a whole pool until a delivered payment from the end of that is back. Without the file, an earlier pool or its mark counts as a replacement. See [the decision](../../decisions/losses-without-ids.md#replicas-that-cannot-vouch).
- **Test:** The case `peer_that_gave_up_its_pool_vouches_for_anothers`, also with `--upgrade`, and `no_replica_vouches_for_a_whole_pool_until_the_last_that_it_had_is_back`.
- **Cost:** If that payment has become void, the doubt lasts until the old pool or its mark is removed. Such a peer can still vouch for damage, which leaves no payment to wait for: [W1803](../open/W1803-replica-that-is-still-linked.md).
