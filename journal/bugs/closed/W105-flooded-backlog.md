# W105: a node turned ready halfway through a backlog that its only peer delivered by the flood

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** `/readyz` was 200 with half of the backlog. It denied nothing.
- **Cause:** Only pulls renewed the 30 s after which a peer is taken for a liar.
- **Fix:** So does an open stamp that the flood brings, from a peer whose record is overdue. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `ready_while_its_only_peer_floods_a_backlog`, and `protocol: a_backlog_that_the_flood_delivers_keeps_a_node_unready`.
- **Cost:** None.
