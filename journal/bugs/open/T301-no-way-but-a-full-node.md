# T301: nodes whose only way to the others is a full node refuse, though nothing is missing

- **Kind:** `not_ready` without need
- **Summary:** Nodes whose only way to the others is a full node can refuse digests, and after a restart 404s too, until that has room. *No fault needed.*
- **State:** open. No answer is wrong. It ends when that node gets room, or its other peers are linked to them.
- **Found by:** testing of the fixes of denials, and of the record of clients' requests. `16d6c9c3` has it too. In four records with 7 full nodes of 15, on `58c51d32`, no node with room gave the final digest.
- **Cause:** A full node doubts until it has room, since its other peers may hold what cannot pass it. Circuits bring that across, but a far end never vouches, since a carrier can forge it. So only another outbound peer that is sure lets a node answer.

| Form | How it shows |
|---|---|
| A listener with no outbound peer is dialled by a node whose only other peer is full | It gives no digest. Its dialler does, since the listener is that one's sure peer. But the dialler has nobody to vouch for it to the listener |
| One of those two restarts | Both have to catch up, and neither can vouch for the other. They are ready after 30 s, and deny no stamp from before the restart |

- **A third form is fixed:** After a peer of the full node had restarted or lost its connection, a node with no other sure peer refused 404s too. The full node can never settle that peer's debt, and stayed unsure of those stamps.
  Now the debtor's own "no" to the forwarded question is enough (`may_lack_in` in `readiness/standing.rs`). The tests are `a_node_whose_only_peer_is_full_gives_404s_again_once_a_debtor_of_that_is_back` and the case `reset_beyond_a_full_node_ends_denials`.
- **Test:** The cases `seed_beyond_a_full_nodes_peer_gives_no_digest` and `restart_beyond_a_full_node_ends_denials` are expected to fail.
- **Way out:** Give the listener an outbound peer that has room, or raise the full node's `max-pool-size`.
- **Not built:** To let circuits vouch. A node cannot know that it has met all the far ends, so a digest could leave out what one of them has accepted.
