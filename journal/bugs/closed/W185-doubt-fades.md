# W185: the word that a payment may be missing fades with distance

- **State:** fixed.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it showed:** In stories. A node denied what it lacked, though the nodes on the way to the holder know that they may lack it:
  - It is over 16 links from a node that is behind, or over five from one that is catching up or has unproven stamps.
  - A peer of 0.1.0 lies between, which passes on no such word.
  - One outbound peer says that the stamp is unproven, and another is whole and knows nothing of that. That includes a debtor that is back and cannot read what it owes, in the corners that [W199](W199-unreadable-holder-settles-its-debt.md) has left.
- **Cause:** The word names no origin, so it has to fade with each link, or a ring would keep it alive for ever. And a whole peer overrules a caveat, or one damaged folder could stop the digests of the whole network.
- **Fix:** A node now [asks its peers](../../decisions/asking-before-a-denial.md). One that is catching up or full forwards the question, and so does each node of a single line, as far as 2.5 s reach. Beyond that the answer is 503.
  A peer that has had an ID named says so, which no whole peer overrules. That one overrules a peer that is merely unsure is now the rule. Peers of 0.1.0 are refused.
- **In a mesh:** Where each node has two or more outbound peers, a healthy node goes by Unfed, which faded after 16 links. Now a node that has said 1 for half a second says 2, so the word goes on at two links a second.
  A ring cannot keep that alive. Each node says 1 first, which makes the next say 0, and that gap grows by half a second with each link. The message is unchanged, so the word still ends at a node of `c1710f9c` that is 16 links away.
- **Not built:** If healthy nodes always forwarded questions, every 404 would cost a message on every link of the network. An origin and a sequence number, as in routing protocols, would need a new message that is repeated for as long as the cause lasts.
- **Test:** `protocol: so_it_is_further_away` and the one after it, and `a_full_peer_forwards_the_question_however_many_more_are_in_the_way`. `nor_should_it_be_if_that_is_over_sixteen_links_long` has 40 nodes that each dial the two before them, and failed before. `the_word_of_a_node_that_is_behind_goes_all_round_a_long_ring_and_ends_with_its_cause` guards the other side.
