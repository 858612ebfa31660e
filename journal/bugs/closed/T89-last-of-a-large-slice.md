# T89: the last payments of a large slice at a holder of 0.1.0 cross a full node late

- **State:** closed. A holder of 0.1.0 is now [refused](../../decisions/refusing-old-peers.md), and every other can send a slice in its own order.
- **Found by:** the attack on the fixes of the ferry.
- **How it showed:** Of 9,000 payments under one stamp, some had not crossed after 32 s in six runs of eight.
- **Cause:** By reading: such a slice is ordered by pages, each with a new salt, so each order brings a random quarter of what is left.
- **Tried:** Nothing.
- **Test:** The case `last_of_a_large_slice_of_an_old_holder` has gone. `peer_of_the_first_release_is_refused` shows the refusal, and `ferry_stops::a_long_chain_under_one_stamp_leaves_a_full_node_through_two_more` the crossing.
