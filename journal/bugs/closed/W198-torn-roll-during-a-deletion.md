# W198: `verify` called a torn roll damage after a loss of power during a deletion

- **State:** fixed.
- **Found by:** `no_crash_during_a_deletion_passes_for_damage_or_for_a_file_that_has_come_back`, which failed in one run of twelve on a crowded machine.
- **How it showed:** The writer entered a segment just after the compactor had struck out the only other. The roll kept its new bytes and its old length, and `verify` reported it.
- **Cause:** To explain a short roll, it always added the segment that was being deleted.
- **Fix:** It also tries without.
- **Test:** `a_roll_that_has_its_new_bytes_and_its_old_length_is_no_damage_during_a_deletion`.
- **Cost:** None.
- **Attacked:** Only indirectly, by `verify` after kills. [The list of tests](../../testing.md) has the finds.
