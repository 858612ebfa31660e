# W154: a node that was full denied the last payment of a seed that has been cut off

- **State:** fixed.
- **Found by:** [the search with an oracle](../../../docs/simulator.md#the-search-with-an-oracle), in seeds 1011564 and 306192.
- **How it showed:** A full node's only seed accepts a payment 1.7 s before a cut. The node gets room, and 19 s after the cut denies that payment.
- **Cause:** It was shown only among the flood's own slices. Of those, [only the first count that is unmet](W134-shown-in-the-floods-slices.md) was kept, and a full node meets none.
  Until [T33](T33-unproven-for-a-lifetime.md) was narrowed for full nodes, all stamps up to the present stayed unproven, and this world passed.
- **Fix:** A full node keeps the last such count too.
- **Test:** `protocol: what_a_full_nodes_seed_accepts_just_before_a_cut_is_owed` and `and_just_before_it_dies`.
- **Cost:** One more count in the debt of a peer that leaves a full node.
