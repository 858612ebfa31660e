# W187: `/readyz` is 200 at a node that knows that it may be behind

- **State:** open. `9969ad98` did the same. The node denies nothing meanwhile.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it shows:** In a story. One of three outbound peers slowly delivers a backlog, and the node stays ready. It also does while all its outbound peers are behind, and while some stamps are unproven.
  It may be ready without proof only after it has waited 30 s for a peer that claims and delivers nothing.
- **Cause:** That was chosen. A liar can make up a backlog, and is not to keep a node out of service for over 35 s. One damaged `debts.txt` would also take a node and its dependants out of their load balancers for a lifetime.
- **Tried:** Nothing. A client that needs the proof finds it as `partial` in `/v1/status`, and in each page.
- **Test:** `protocol: a_node_should_not_be_ready_while_one_outbound_peer_of_three_delivers_a_backlog` is expected to fail.
