# N141: a restart just after mending left room kept for nothing

- **State:** fixed. The fix of [N137](N137-full-node-mends-only-a-little.md) caused it.
- **Found by:** testing of the fixes for the log and for mending.
- **How it showed:** 19 payments that would have fitted never came.
- **Cause:** `pool/lost` is saved every 5 s. Its IDs were checked against the pool after a start, and its counts for slices were not.
- **Fix:** Each count is saved with how many its slice held then, and a start takes off what has come since. To save the file at a stop would have left the same bug after a crash.
- **Test:** The case `stale_lost_file_takes_a_nodes_room`, and `a_start_keeps_no_room_for_what_has_come_back_since_the_list_was_saved`.
- **Cost:** None. The number takes four bytes of the row that were zero.
