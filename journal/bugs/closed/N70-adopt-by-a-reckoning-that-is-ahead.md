# N70: `adopt` checked nothing if the node's reckoning was ahead too

- **State:** fixed. It was left of N50.
- **Found by:** testing of the operator's tools.
- **How it showed:** A new node had accepted a payment by a clock that was 10 minutes ahead, before a peer refuted that. `adopt --ttl 90s` passed over a payment that was invalid under it, and the peer then hung up at each link.
- **Cause:** `adopt` went by the reckoning, which never goes back while the clock is wrong.
- **Fix:** It goes by the earliest of that, the time by which the node has deleted, and the last word of its outbound peers or of most.
- **Test:** The case `adopt_by_a_reckoning_that_is_ahead`; `what_has_surely_expired_goes_by_the_peers_word_if_the_reckoning_is_ahead`.
- **Cost:** Beside peers whose clocks are behind, it may refuse for a payment that has expired.
- **Attacked:** Only its case was run again. [The list of tests](../../testing.md) has the finds.
