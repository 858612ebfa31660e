# N140: a full node did not get back the chains of a segment that was cut short

- **State:** fixed. The fix of [N137](N137-full-node-mends-only-a-little.md) had made it worse for a node with little backlog.
- **Found by:** testing of the fixes for the log and for mending.
- **How it showed:** All 982 of one chain were lacking after 60 s, and 761 of 981 in fifty chains after 30 s. Before that fix, all but 40 came in a second.
- **Cause:** The room that is kept leaves the node full, so the ordinary repair stays off. Without an index it had to ask for names, and a peer names first what it admitted *last*. So the node fetched children without their parents, and rested a second for each kilobyte that it had wasted.
- **Fix:** It pulls just those slices (`pull/mending.rs`), which any peer answers parents first. Asking for names is gone, with its exception to the quotas. [The decision](../../decisions/mending-a-full-pool.md#where-only-the-slices-are-known) has the other designs.
- **Test:** The case `full_node_mends_no_long_chain_in_a_cut_file`, where all fifty chains are back in a second, and the story `a_full_node_gets_a_chain_back_though_it_knows_only_its_slices` with the two after it.
- **Wrong guess:** That a child may be stamped before its parent, so that slices could not be taken in order. No such transaction is valid.
- **Cost:** While no peer has what is lost, the node describes those slices to three peers or more every 10 s, at 4 B for each transaction that it holds there. A peer that does not answer holds mending up for 10 s.
