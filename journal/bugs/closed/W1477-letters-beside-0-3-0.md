# W1477: payments that a peer of 0.3.0 has synced become dead letters

- **State:** fixed. No release had it.
- **Found by:** a test of the fixes to the pledge and the gaps.
- **How it showed:** A node's only peer ran 0.3.0, and died for a `ttl`. 13 of 30 payments that had been `relayed` became dead letters.
- **Cause:** No receipt of such a peer counted, since it gives the same for an orphan. Nor did any peer's word that it had *synced* a payment, until a question of custody had been answered too.
- **Fix:** Whatever makes a payment `relayed` strikes it off at once, from any peer. A peer of 0.3.0 or 0.2.1 is asked about its other receipts by ID, on the terms that make it sync. See [the decision](../../decisions/false-letters.md).
- **Test:** The case `payments_that_a_peer_of_0_3_0_has_become_dead_letters`, and `only_a_peer_whose_receipts_may_be_for_orphans_is_asked_whether_it_has_synced_and_about_all_at_once`.
- **Cost:** Until it is upgraded, such a peer syncs up to five times a second for each gateway whose first hop it is, and is sent a half ID for each payment. Beyond 20,000 a second, only comparisons count.
  A peer of 0.2.0 links too, though no release after 0.2.1 promises that. It cannot be told from one of 0.2.1, so its word counts as well, and it does not sync for that.
