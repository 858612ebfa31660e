# L72: a damaged copy that was renamed over a sealed segment was never read

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The node found no damage, confirmed a repeat, and promised a stopping peer to keep its pool. After its own restart 20 of 100 payments were at no node.
- **Cause:** Another file with the same index passed for the one that was open. The store went on reading the old one, which no restart would find.
- **Fix:** Nothing counts as durable unless the open file has the segment's name. A copy is compared with that byte for byte, synced, and then used in its place (`compactor/copies.rs`). If it differs, the segment is written again, and the copy is salvaged.
- **Test:** The case `damaged_copy_renamed_over_a_sealed_segment`; `a_copy_that_takes_a_sealed_segments_name_is_vouched_for_only_once_it_is_compared_and_synced`.
- **Cost:** Until then a repeat of what it holds gets `busy`, and no peer gets a promise. That is up to 5 s for one file, and minutes if a full pool is replaced by its copy.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
