# W75: a burst that the only outbound peer was delivering was forgotten when it died

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** After one `kill -9`, 219 of 300 were denied until the holder was back.
- **Cause:** A peer left a debt only once its word was overdue, and it had delivered old stamps.
- **Fix:** That of [W74](W74-shown-after-a-pause.md). It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `burst_shown_by_the_only_outbound_peer_is_forgotten`, and `protocol: what_the_only_outbound_peer_has_just_shown_is_owed_whether_or_not_the_node_had_paused`.
- **Cost:** The same.
