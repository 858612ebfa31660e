# T13: one outbound peer and a stranger outvote three in one netgroup, and make a node `busy`

- **State:** open. It breaks the threat model's word that this takes most of a node's outbound peers.
- **How it showed:** A node with the right time has four outbound peers. Three are right too, and were drawn from one netgroup.
  The fourth and its only inbound peer are an hour behind. It says `busy` for its clock.
- **Cause:** Since [N6](bug-N6-partition-within-netgroups.md), links that are drawn from one netgroup share a vote. So the count
  is two to one.
- **Fix:** None that does not risk more. Let the node and the netgroup be the ones that are wrong, and it hears the same
  differences. It must then refuse, or it accepts by a wrong clock. Loss comes before a needless `busy`.
- **Test:** `one_outbound_peer_and_a_stranger_do_not_outvote_three_in_one_netgroup`, which is expected to fail. The other
  history is `one_netgroup_that_shares_a_wrong_clock_does_not_keep_the_others_from_refuting_it`.
- **Cost:** None.
- **Failed attempts:** A clock was refuted only if half of the outbound links were against it too. The first story's node then
  stayed open, but so did the second's, an hour behind. That was undone.
