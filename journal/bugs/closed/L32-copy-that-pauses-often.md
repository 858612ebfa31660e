# L32: a copy that had paused often was taken for damage

- **State:** fixed. It was a hole in the fix for [L15](L15-removed-while-being-copied-back.md).
- **How it showed:** By reading, and then in a test. A segment was copied into a full pool in 60 pieces. After the 37th or so its file was removed, and 76 of 200 payments were lost.
- **Cause:** Only whole blocks were punched out. So each pause left a block with the end of a record that had lost its start, and those added up to more than a copy was thought to leave.
- **Fix:** A run of intact records is punched out to its last byte.
- **Test:** `nor_is_a_copy_taken_for_damage_because_it_has_paused_often`.
- **Cost:** The file system writes up to two more blocks for each run.
- **Attacked:** Real nodes with full pools, in 60 copies of 60 or 70 pieces: appended, or given their size or their room first, with records that were small, large or mostly zeros. 48 had kills and restarts between the pieces. No file was removed, and nothing lost. The test fails without the fix.
