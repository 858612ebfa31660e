# W83: a node denied for good behind a peer whose clock was refuted

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** The peer answered 503, and the node behind it 404.
- **Cause:** A peer's doubt counted only if it also sent a backlog, or had no slots.
- **Fix:** That of [W76](W76-behind-a-peer-that-is-owed.md). And an answer by a clock that is a lifetime away counts as none. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `peer_with_a_refuted_clock_renews_the_lease`, and `protocol: nor_while_its_clock_is_refuted`.
- **Cost:** None beyond that of W76.
