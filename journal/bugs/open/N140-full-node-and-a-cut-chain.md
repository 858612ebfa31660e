# N140: a full node does not get back the chains of a segment that was cut short

- **State:** open. The fix of [N137](../closed/N137-full-node-mends-only-a-little.md) made it worse for a node with little backlog.
- **Found by:** testing of the fixes for the log and for mending.
- **How it showed:** All 982 of one chain were lacking after 60 s, and 761 of 981 in fifty chains after 30 s. Before that fix, all but 40 came in a second.
- **Cause:** The room that is kept leaves the node full, so the ordinary repair stays off. Without an index it has to ask for names, which by reading come 64 at a time and not parents first.
- **Not built:** To keep no room where the IDs are not known. A node with a backlog, as a full one mostly has, would then get none back.
- **What is left:** To pull just those slices.
- **Test:** The case `full_node_mends_no_long_chain_in_a_cut_file` is expected to fail.
