# W185: the word that a payment may be missing fades with distance

- **State:** open. `9969ad98` did the same.
- **Found by:** reading the documents against the promises. They gave it as an exception.
- **How it shows:** In stories. A node denies what it lacks, though the nodes on the way to the holder know that they may lack it:
  - It is over 16 links from a node that is behind, or over five from one that is catching up or has unproven stamps.
  - A peer of 0.1.0 lies between, which passes on no such word.
  - One outbound peer says that the stamp is unproven, and another is whole and knows nothing of that. That includes a debtor that is back and cannot read what it owes, in the corners that [W199](bug-W199-unreadable-holder-settles-its-debt.md) has left.
- **Cause:** The word names no origin, so it has to fade with each link, or a ring would keep it alive for ever. And a whole peer overrules a caveat, or one damaged folder could stop the digests of the whole network.
- **Tried:** Nothing. A word that named its origin would need no limit on distance, but is a new message. To deny nothing beside a peer of 0.1.0 would stop all 404s for as long as an upgrade takes.
- **Test:** `protocol: so_it_should_be_further_away` and the two after it are expected to fail. `the_word_that_a_node_is_behind_is_heeded_sixteen_links_away` is their control.
