# L15: a segment's file was removed while it was still being copied back

- **State:** fixed, unless the node has no room for the file.
- **How it showed:** By reading, and then in tests: of a file that was being put back, only the half that was there when the node first looked was salvaged.
  The rest was lost with the file, and `mv` from another file system removes the original. A start during the copy also took the file for a damaged segment, or for the torn end of the log, and cut it, sealed it and replaced it.
- **Cause:** The store took a file for all that it would ever be. Nothing tells one that was cut short from a copy that has paused.
- **Fix:** A file that may lack records is neither written to nor destroyed. It is [kept as partial](../docs/store.md#partial-files) until all that it could hold has expired, and read again whenever it changes.
  A stop looks at it once more before the all-clear.
- **Test:** The case `start_during_a_copy`, which lost 50 of 100. The store's `partial.rs`, and `a_file_is_not_removed_while_it_is_still_being_copied_back` with the next two in its `quarantine.rs`.
- **Cost:** A file that was cut short or has lost a page takes its room for two to three lifetimes, or until that is needed, and is read some forty times. A repair reads its segment once more.
- **Failed attempts:** Keeping the file until its size and CRC had not changed for a minute. That missed starts, longer pauses, a copy whose end comes first, and a read that failed, which counted as zeros.
- **Still open:** A file that has not changed for a minute gives way when the pool or the disk is full, and a pool with no room for a segment's copy keeps none. Else widespread damage could take half the room for hours.
  `nor_should_a_copy_be_lost_for_want_of_room` is expected to fail. A hole in a file of the right size passes for rot if it is under 4 KiB, or the pool is four fifths full.
- **Attacked:** Fifty kills of a loaded node with a nearly full pool left no partial file, and its stop gave the all-clear. 0.1.0 opens a folder that has one, and the reverse works too.
  720 seeds of the store's faults passed with one more, a file that is cut short and later whole again, once the model allowed for salvage and asked for summaries.
