# N137: a full node got back only a little of what damage took

- **State:** fixed.
- **Found by:** testing of the operator's tools, and checking a record of clients' requests.
- **How it showed:** A linked peer held everything. Yet after 256 KiB were zeroed, about 480 accepted payments stayed away, and so did many of 300 in as many slices, or of a chain of 150. A single one stayed away after a restart, or if the peer had 2 MB more in its slice. Nothing was denied.
- **Cause:** [T200](T200-full-node-does-not-mend.md)'s fix knew only up to 256 slices, and only in memory. The backlog took the room that the loss had freed, and the 96 KiB that were lent went to any payment of those slices, newest first.
- **Fix:** The store reads the lost IDs from the damaged segment's index, keeps them in the file `lost`, and counts their room as taken (`store/src/lost.rs`). A full node fetches just those, in the order of the log (`holdings/losses.rs`), and takes them from an import. [The decision](../../decisions/mending-a-full-pool.md) has the rest.
- **Failed attempt:** At first a file in quarantine counted twice, once as itself and once as room that is kept, which `nor_does_their_salvage` noticed. That led to one more form: after a bad sector, such a file took a full pool beyond the size up to which it mends.
- **Test:** The nine cases `full_node_mends_…`, and `a_full_pool_keeps_the_ids_and_the_room_of_what_it_has_lost_until_that_is_back_or_expires`.
- **Cost:** Up to 12 MB of memory, and a file of 52 B for each lost payment. If no peer of `16d6c9c3` or later has a copy, its room lies idle until it would have expired. An older release reports that file as foreign.
- **What is left:** [N138](../open/N138-full-node-and-a-loss-without-a-trace.md).
