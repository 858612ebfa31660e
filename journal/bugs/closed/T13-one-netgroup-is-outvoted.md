# T13: one outbound peer and a stranger outvote three in one netgroup, and make a node `busy`

- **State:** closed, as a right refusal: to accept was [L40](L40-cut-leaves-a-wrong-peer.md). Its tests now demand `busy`. Since [the clock rules](../../decisions/clock-rules.md), such a node also answers 503 for what has expired by the other time.
- **State at `c1710f9c`, which the rest describes:** partly fixed. An attacker need only choose another lie, so it still breaks the threat model's word that this takes most of a node's outbound peers.
- **How it showed:** A node with the right time has four outbound peers. Three are right too, and were drawn from one netgroup.
  The fourth and its only inbound peer are an hour behind. It says `busy` for its clock.
- **Cause:** Since [N6](N6-partition-within-netgroups.md), links that are drawn from one netgroup share a vote. So the count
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
- **Since [L37](L37-paused-machine.md) to [L40](L40-cut-leaves-a-wrong-peer.md)** it is wider, as the cost of those fixes. A stranger beside an outbound peer has no say any more. But these make a node with a right clock unready and `busy`:
  - Half of its outbound votes. It hears the same if it shares a wrong clock with the other half. So one wrong clock can stop a network of three.
  - Whoever a cut leaves it with, however many had confirmed its clock before. It hears the same if its machine has been paused.
  - Half of its inbound peers, by saying that it is later, if it has no outbound one.

  It stays so after they have left, and if its clock is put forward across a reboot, until over half as many votes as it had then confirm its clock, or for a lifetime. If half say only that it is somewhat earlier, it is unready, but accepts.
  These tests are therefore expected to fail too, and each has a sibling that passes: `it_takes_most_outbound_peers_to_refute_a_clock_and_all_inbound_ones_count_as_one`,
  `a_confirmed_clock_is_refuted_only_by_a_majority_of_those_who_confirmed_it`, `the_links_into_one_netgroup_share_one_vote`, and five of the stories in `clocks.rs`.
- **On real nodes:** One of three listeners restarts ten minutes ahead. The other two are `busy` at once, and still a minute after it has been killed. They hear just what two wrong nodes would whose right peer has left. The case `one_wrong_clock_of_three_stops_the_others_after_it_is_gone` is expected to fail, and passed before the rule.
- **Can it end sooner once the wrong peer has left?** Only if its time cannot be right: one before 2020 now counts for 10 s. If it said that it was later, the node may be the one that is behind, and no stamp that it takes would last.
  If half said that it was somewhat earlier, the node accepts already. If most did, or by over a `ttl`, what it accepted might not spread, and it is promised to be `busy`.
