# H44: one client's early children stop the relay's thread for 13 s

- **State:** fixed. It is H3 again, for clients.
- **Found by:** testing of hostile clients and peers.
- **How it showed:** A client sent 8,000 children of the same 64 parents, and then the 32 that were missing, the last first. Another client had no OK for 10 to 13 s, and the node's peer gave the link up.
- **Cause:** A child was filed under its last missing parent, and all 64 were looked up again when that came. Only peers' orphans had a budget for it. Nor had the look-ups at the end of a wait.
- **Fix:** A client's child is filed under a missing parent chosen at random, as an orphan is. Children are released in steps of 32,768 look-ups, with other work in between, and their waits are ended within a budget for each tick. The first form of this fix caused [W112](W112-missing-parent-in-the-same-batch.md) and [H58](H58-child-of-an-expired-parent.md).
- **Test:** `protocol: parents_that_many_early_children_share_cannot_stop_the_node` and the two stories after it, and the case `waiting_children_hang_the_relay`.
- **Cost:** Behind such a crowd, another client's early child is accepted a second or so after its parent.
