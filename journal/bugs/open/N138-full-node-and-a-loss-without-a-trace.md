# N138: a full node does not get back all of a segment that went while it was stopped

- **State:** open.
- **Found by:** trying more forms of N137 after its fix.
- **How it showed:** With its first segment removed, the node still lacked 172 of its 1,000 accepted payments after 30 s. Its peer held them.
- **Cause:** The manifest has only a segment's count. With the index gone before the start, nothing says which IDs or slices were lost, so the backlog competes for the room. The same holds for damage that a start finds in a segment that is not sealed, and for what exceeds a 16th of the pool. If only the slices are known, other payments of those can take the room.
- **Attempt:** [N137](../closed/N137-full-node-mends-only-a-little.md) covers each loss that a running node can name. Here the ordinary repair takes the oldest slices first, which was enough in `full_node_mends_nothing_that_a_start_finds_missing`, and not in this case.
- **Not tried:** A second copy of each segment's directory in its `.count`, which would give the slices. Only a second copy of every ID would be exact, at 40 B for each transaction.
- **Test:** The case `full_node_never_gets_a_removed_segment_back` is expected to fail.
- **Another form,** by reading: no more than a 16th of the pool is kept, so a backlog can take the room of a larger loss.
