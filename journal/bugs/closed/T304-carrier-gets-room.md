# T304: a full node that got room left its peers refusing until expiry

- **State:** fixed. The fix of [W344](W344-backlog-beyond-two-full-nodes.md) had caused it.
- **Found by:** the audit's trials `ferried` and `convoy`.
- **How it showed:** Payments were crossing a full node, which was then restarted with a larger pool. With equal pools, all five nodes refused digests for good, and 93 to 100 of 100 404s. After the fix of [T292](T292-restart-beyond-a-full-node.md) it was 2 of 100, and 95 in a row of three.
- **Cause:** Only a later circuit can settle a circuit's debt, and a node with room carries none. Besides, a circuit that had ever brought a backlog left a debt whenever it ended, since under load it always differs somewhere.
- **Fix:** `state` says that the node was a carrier, and its next run is one until 10 s after it has caught up (`links/circuits/routing.rs`). And a circuit leaves a debt only while something is left of what it had shown when it last brought some of a backlog (`readiness/uncrossed.rs`). After that it counts as any other circuit.
  The first lets the old debts be settled, and the second keeps the last circuits from leaving new ones.
- **Test:** `and_when_the_carrier_gets_room_with_a_restart_or_without`, and those two trials.
- **Failed attempt:** Going on until it has caught up without a restart too (`8e9875e2`). A sender on a thin line then delivered 1,769 of 38,648 payments late, by up to 23 s, in `a_backlog_leaves_though_clients_fill_the_line`. So such a node still carries for just 10 s.
- **Not built:** Letting the carrier settle the debt once it says that it is whole. It keeps no debt for what lay beyond a further carrier, nor for all that a stranger has shown, so a holder that dies meanwhile would be denied.
  Opening circuits through nodes with room, on demand. That needs a feature bit, and a search for the far end among all their peers.
- **Cost:** After such a restart the node says that it is full for 10 s more than its catch-up takes, 40 s at most. Its peers dial others in its place meanwhile.
- **Left to [T33](T33-unproven-for-a-lifetime.md):** A backlog that is still crossing when that time ends, or whose far end is away for all of it.
