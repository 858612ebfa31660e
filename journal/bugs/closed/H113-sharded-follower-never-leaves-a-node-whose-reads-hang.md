# H113: A follower in the binary form never left a node whose reads hung

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** `watch --shard` printed nothing in 90 s beside a sound node.
- **Cause:** A binary stream begins with a mark, which needs no disk. That counted as service, and renewed the grace and the patience.
- **Fix:** After a stream has fallen silent, the follower goes to the next node. It counts no stream as service until one has done more than begin.
- **Test:** The case `sharded_follower_never_leaves_a_node_whose_reads_hang`; `a_follower_leaves_a_node_whose_streams_only_begin`.
- **Other options:** Never to count an opening mark would use up the patience at sound, quiet nodes.
- **Cost:** None known.
