# N141: a restart just after mending leaves room kept for nothing

- **State:** open. The fix of [N137](../closed/N137-full-node-mends-only-a-little.md) caused it.
- **Found by:** testing of the fixes for the log and for mending.
- **How it showed:** 19 payments that would have fitted never came.
- **Cause:** `pool/lost` is not saved at a stop, and its counts for slices are never checked against the pool.
- **What is left:** To save the count that each slice had, and work the loss out at a start. Nothing has been tried.
- **Test:** The case `stale_lost_file_takes_a_nodes_room` is expected to fail.
