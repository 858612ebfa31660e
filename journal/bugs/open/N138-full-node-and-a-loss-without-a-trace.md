# N138: a full node does not get back all of a loss that has left no trace

- **Kind:** Payments that may never arrive
- **Summary:** A full node may not get back, until it has room, what damage takes of its last seconds before a crash, or more than a 16th of its pool. Its peers still have it.
- **State:** open. Its first form is fixed: a sealed segment that is removed or cut short while the node is stopped, with or without its `.count`.
- **Found by:** trying more forms of N137 after its fix.
- **How it showed:** With its first segment removed, the node still lacked 172 of its 1,000 accepted payments after 30 s, and in three later runs all of them. Its peer held them.
- **Cause:** The manifest had only a segment's count. With the index gone before the start, nothing said which IDs or slices were lost, so the backlog took the room.
- **Fix:** A sealed segment's `.count` has a second copy of its slices' shares (`store/src/folder/shares.rs`). A start keeps room for what the file lacks of those, and the node pulls them as in [N140](../closed/N140-full-node-and-a-cut-chain.md).
- **Test:** The case `full_node_never_gets_a_removed_segment_back`, and `a_start_keeps_the_room_of_a_segment_that_has_gone_or_been_cut_meanwhile`.
- **Cost:** 16 B of disk for each slice of a segment, which count towards `max-pool-size`. That is nothing at the peak, and 3% with one payment in a slice.
- **Since 0.3.0:** The shares of each `.count` are copied to `shares-…`, at 16 B more for each slice. Those are not counted towards `max-pool-size`, since an upgraded full pool would then grow as in N144. The first form was a hard link (`639d8b0f`), which cost nothing. But the check of the promises imitates a loss of power by each file's inode, and could not take two names. A copy also outlasts a bad sector. So the case `full_node_never_gets_back_what_left_no_trace` passes: it had lacked all 1,000. And a start saves `lost` before it changes the manifest, so a kill within 5 s no longer matters.
- **The unsealed segment** now has such a copy too, from a clean stop, and every 5 s while the pool is nearly full. `after_a_clean_stop_a_loss_in_the_unsealed_segment_has_its_room_and_its_proof` shows that its room is kept.
- **What still shows:** The case `full_node_never_gets_a_large_loss_back` removes a third of the segments, and is expected to fail. In one of two runs the node still lacked 77 after 30 s. No case has shown a loss in the unsealed segment: even release 0.3.0 got that back, probably since its peer sends in the order of its log.
- **Not built:** To put each segment's stamps and bytes in `roll`. Pulls for a loss go by the count in each slice, which a range lacks, and the roll's format would have changed.
- **What is left,** by reading:
  - what came after that copy, and a segment that an older release has sealed;
  - what exceeds a 16th of the pool, since no more room is kept;
  - other payments of the same slices that the peer has admitted earlier, which can take the room. Only a second copy of every ID would be exact, at 40 B for each transaction.
