# W86: a seed was ready all through a backlog that most of its peers delivered

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** `/readyz` was 200 while it lacked 30,000 of 40,000. It denied nothing.
- **Cause:** Each way to find itself behind counted outbound peers alone.
- **Fix:** That of [W72](W72-listener-never-asks.md). It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `ready_while_most_peers_deliver_a_large_backlog`, and `protocol: a_listener_is_not_ready_while_most_of_its_peers_deliver_a_backlog`.
- **Cost:** Strangers that are most of the peers of a node with no outbound one can make it unready, for 30 s at a time.
