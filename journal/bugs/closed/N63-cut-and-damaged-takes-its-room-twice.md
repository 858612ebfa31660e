# N63: a segment that was damaged and cut short took its room twice

- **State:** fixed. The last fix of [L15](L15-removed-while-being-copied-back.md) had caused it, and was never released.
- **Found by:** the attack on that fix.
- **How it showed:** A full pool of 16 MiB took 28, and was not repaired.
- **Cause:** The file was left in place, and all its records after the damage were copied into its `.rest`.
- **Fix:** A file is left in place only if it begins with just the records that the mended segment has. So a `.rest` holds only an index.
- **Test:** The case `cut_and_damaged_segment_takes_its_room_twice`; `nor_does_a_segment_that_is_both_damaged_and_cut_short`.
- **Cost:** A copy of a file that is itself damaged is a corner of L15.
