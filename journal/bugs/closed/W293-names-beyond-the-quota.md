# W293: a node said that a payment exists, and then denied it

- **State:** fixed.
- **Found by:** Testing of the answers, and of the record of clients' requests.
- **How it showed:** A capped dialler proved 1,000 IDs to its listener, and was killed. The listener at once called all but 512 of them absent.
- **Cause:** A link may leave 512 names, or 4,096 if it is outbound. The fetcher ignored that a name had found no room. Two other places dropped names too:
  a start kept only as many as the table's share, and an abridged `state` only the first 64 KiB.
- **Fix:** A name without room leaves its slice, and the peer owes the span of those slices until it has been covered. A proof becomes a name at once, and not a second later, when its link may be gone.
  A start keeps every saved name. A debt stands in for the names that `state` has no room for.
- **Test:** `evidence::proofs_beyond_a_diallers_quota_are_not_denied`, `a_debt_stands_in_for_the_names_that_do_not_fit`, and the cases `named_payments_beyond_the_quota_are_denied` and `ids_that_a_peer_proved_are_denied_beyond_512`.
- **Cost:** Such a span has no fingerprint, so it lasts until the peer is back or it expires, even if the payments come another way. Whoever can both link with a node and use its API can leave one.
