# W76: a node denied what its only peer knew that it was owed

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** From 33 s after the last of a backlog had come through, for as long as its holder was away.
- **Cause:** A peer's doubt counted only while old stamps came. Its caveat had only the debts that had been met.
- **Fix:** A node says when it is behind. Once it has stopped waiting, its caveat has all the stamps that it does not deny. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `denies_behind_a_peer_that_is_owed_a_backlog`, and `protocol: what_the_only_outbound_peer_has_just_shown_is_owed_whether_or_not_the_node_had_paused`.
- **Cost:** A node denies nothing while all its outbound peers are catching up, even if they are only copying its own pool.
