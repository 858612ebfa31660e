# W154: a node that was full denies the last payment of a seed that has been cut off

- **State:** open, and shown only in a simulated world.
- **Found by:** [the search with an oracle](../docs/simulator.md#the-search-with-an-oracle), in seed 1011564.
- **How it shows:** A full node's only seed accepts a payment 1.7 s before a cut. The node gets room, and 19 s after the cut denies that payment.
- **Cause:** By reading: it was shown only among the flood's own slices. Of those, [only the first count that is unmet](bug-W134-shown-in-the-floods-slices.md) is kept, and a full node meets none.
  Until [T33](bug-T33-unproven-for-a-lifetime.md) was narrowed for full nodes, all stamps up to the present stayed unproven, and this world passed.
- **Fix:** None was tried. The latest such count could be kept too.
- **Test:** `protocol: a_full_nodes_only_seed_accepts_one_just_before_a_cut` is expected to fail.
- **Cost:** None.
