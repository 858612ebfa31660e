# H35: a mere claim keeps a node unready, if that has fetched something else

- **State:** fixed. No answer was wrong. It is the second route to [H34](../closed/H34-uncontested-word-keeps-nodes-unready.md).
- **Found by:** A story, and on real nodes by testing of the record of clients' requests.
- **How it showed:** In a story. Two nodes restart, and a listener describes payments to both, delivers none, and leaves for good. The node that has fetched nothing else is ready after 30 s.
  One that has fetched a single payment from the other is not, until those stamps expire, the listener is back, or an outbound peer is whole.
- **Cause:** A backlog may come by way of any peer. So once a catch-up has fetched anything, each debt that it leaves counts as borne out. So does one of which [others have brought a part](../closed/W48-backlog-that-comes-by-other-peers.md).
- **Failed attempt:** Counting only what the debtor has itself delivered. That mends the story, but nodes that had part of an honest holder's backlog then said ready without the rest, after 30 s of a partition
  (`what_a_peer_has_shown_is_not_denied_during_a_partition_of_90_s` and `what_a_peer_has_shown_is_still_owed_after_a_restart` fail). That is the worse mistake.
- **Test:** `protocol: nor_does_a_claim_to_a_node_that_has_fetched_something_else`, and the case `unready_after_a_holder_leaves`.
- **An honest holder** that leaves for good in the middle of a backlog has the same effect, while no outbound peer is sure. Since `cb94b148` that also holds for nodes that had only fallen behind, which used to be [ready without the rest](../open/W187-ready-though-behind.md) after 30 s.
- **Fix:** Being ready no longer depends on who was honest. A node is ready 30 s after the last delivery, or after the holder has left, and the stamps stay unproven. The failed attempt had tried to tell a liar from a holder, which no node can.
- **Cost:** `/readyz` is 200 without a departed holder's backlog, as the promise about 30 s without deliveries always said. The status is `partial`, and none of it is denied. Three stories that demanded 503 for longer now demand that.
