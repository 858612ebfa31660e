# T13: one outbound peer and a stranger outvote three in one netgroup, and make a node `busy`

- **State:** partly fixed. An attacker need only choose another lie, so it still breaks the threat model's word that this takes most of a node's outbound peers.
- **How it showed:** A node with the right time has four outbound peers. Three are right too, and were drawn from one netgroup.
  The fourth and its only inbound peer are an hour behind. It says `busy` for its clock.
- **Cause:** Since [N6](bug-N6-partition-within-netgroups.md), links that are drawn from one netgroup share a vote. So the count
  is two to one. By its code, 0.1.0 counts the same in that place, where it makes only one link into the netgroup.
- **Fix:** A node that most of its outbound links bear out is `busy` only if accepting could lose something, were the others right. It cannot if they say that its clock
  is ahead, by less than `ttl`: the payment spreads at once, and is only kept for longer. The node is still not ready meanwhile, and hides and deletes by the earlier time.
- **What is left, and why:** The two may say that its clock is behind, or further ahead. Let the node and the netgroup be the ones that are wrong, as they are if they share a bad time server,
  and it hears the very same. What it accepted would then expire early, or not spread. Loss comes before a needless `busy`.
- **Test:** `one_outbound_peer_and_a_stranger_do_not_outvote_three_in_one_netgroup`, `what_it_accepts_reaches_everyone_even_if_those_two_were_right`.
  `nor_do_they_by_saying_that_it_is_later` is expected to fail. Its other history is `one_netgroup_that_shares_a_wrong_clock_does_not_keep_the_others_from_refuting_it`.
- **Cost:** Such a node, if it really is ahead, accepts payments whose children no other node takes until their stamp has come.
- **Failed attempts:** Never being `busy` while most outbound links agree passes the expected failure, and fails its other history.
- **Attacked:** only by reading, which found no hole.
