# T1804: a node's first peer could not vouch in its first seconds

- **State:** fixed. No release had it.
- **Found by:** `damage_is_found_by_verify_and_mended_from_a_peer`, which failed now and then under load.
- **How it showed:** A first seed accepted payments, got its first peer, was killed a moment later and lost a record. It refused listings until expiry, though all was back.
- **Cause:** A peer was not on the list of replicas until comparisons had confirmed it.
- **Fix:** It is listed at once, as unconfirmed. Such a peer [vouches together](../../decisions/losses-without-ids.md#replicas-that-cannot-vouch) with all that may have had more, which here is nobody.
- **Test:** `the_only_peer_that_a_node_has_ever_had_vouches_before_any_comparison`.
