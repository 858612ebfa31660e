# W74: what a peer showed after a short pause or a heal was forgotten when it died

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** The node was ready at once, and denied most of 300 payments for as long as the holder was away.
- **Cause:** Only an absence, or a delivery of old stamps, made a debt of what had been shown.
- **Fix:** The record is kept in every state, and becomes a debt unless its peer is excused. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `shown_after_a_pause_or_heal_is_forgotten`, and `protocol: what_the_only_outbound_peer_has_just_shown_is_owed_whether_or_not_the_node_had_paused`.
- **Cost:** A node with one or two outbound peers may write `debts.txt` twice a second under late stamps.
