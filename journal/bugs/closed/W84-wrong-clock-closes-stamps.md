# W84: a peer's wrong clock closed stamps unasked

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** The older half of that peer's pool was neither fetched nor waited for.
- **Cause:** The node left out what had expired by the peer's wall clock, up to half a `ttl`. But a node whose clock has jumped still holds that.
- **Fix:** It leaves out at most `max-clock-error`. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The cases `peers_wrong_clock_closes_what_was_never_asked` and `peer_whose_clock_is_ahead_is_not_asked_for_old_stamps`, and `protocol: a_peers_wrong_clock_closes_no_stamps_unasked`.
- **Cost:** Beside a peer that does expire so early, the oldest stamps differ in each comparison.
