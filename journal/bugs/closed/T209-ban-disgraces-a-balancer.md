# T209: one banned listener behind a seed cut a node off for minutes

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** A payment took 134 and 163 s, with two sound listeners behind the seed.
- **Cause.** Meeting a banned key put the seed's address in disgrace for two minutes.
- **Fix.** While the node has no outbound peer, a seed without a key gets the usual pause.
- **Test.** `a_banned_listener_behind_a_seed_does_not_keep_a_lone_node_from_the_others`, and the case `ban_behind_a_balancer_disgraces_the_seed`.
- **Cost.** A node that has banned the key of its only seed shakes hands with it every 4 s.
