# N138: a full node does not get back all of a loss that has left no trace

- **Kind:** Payments that may never arrive
- **Summary:** A full node may not get back all of a segment that has lost its index too, above all if that happens while it is stopped.
- **State:** open. Its first form is fixed: a sealed segment that is removed or cut short while the node is stopped.
- **Found by:** trying more forms of N137 after its fix.
- **How it showed:** With its first segment removed, the node still lacked 172 of its 1,000 accepted payments after 30 s, and in three later runs all of them. Its peer held them.
- **Cause:** The manifest had only a segment's count. With the index gone before the start, nothing said which IDs or slices were lost, so the backlog took the room.
- **Fix:** A sealed segment's `.count` has a second copy of its slices' shares (`store/src/folder/shares.rs`). A start keeps room for what the file lacks of those, and the node pulls them as in [N140](../closed/N140-full-node-and-a-cut-chain.md).
- **Test:** The case `full_node_never_gets_a_removed_segment_back`, and `a_start_keeps_the_room_of_a_segment_that_has_gone_or_been_cut_meanwhile`.
- **Cost:** 16 B of disk for each slice of a segment, which count towards `max-pool-size`. That is nothing at the peak, and 3% with one payment in a slice.
- **What is left:** The case `full_node_never_gets_back_what_left_no_trace` removes the `.count` too, and is expected to fail. By reading, the same holds for:
  - a segment that is not sealed, or that an older release has sealed;
  - a kill within 5 s of the start that finds the loss, before `lost` is saved;
  - what exceeds a 16th of the pool, since no more room is kept;
  - other payments of the same slices that the peer has admitted earlier, which can take the room. Only a second copy of every ID would be exact, at 40 B for each transaction.
