# W1217: after a kill on a full disk the pledge had only its outline

- **State:** fixed.
- **Found by:** reading, in a test of the operator's tools.
- **How it showed:** One row that the disk refused cost the whole list. The mark's removal would then deny those IDs, and letters could include peers' payments.
- **Cause:** The head described either all of the list or none.
- **Fix:** The rows that fit in the file stay, and only the rest is a range. That is in doubt as in [W1218](W1218-unlisted-losses-are-denied-without-the-mark.md).
- **Test:** `a_full_disk_leaves_the_rows_that_the_file_has_room_for`.
