# L63: going back lost what only a `.rest` file held

- **State:** fixed. The last fix of [L15](L15-removed-while-being-copied-back.md) had caused it, and was never released.
- **Found by:** the attack on that fix.
- **How it showed:** A shorter file took the name of a running node's segment. After going back to an earlier release, 50 of 100 payments were gone.
- **Cause:** The short file was left in place, and the records that it lacked went into the `.rest`, which earlier releases ignore.
- **Fix:** A file is left in place only if it has every record that the store has of that segment.
- **Test:** The cases `going_back_destroys_what_a_rest_holds` and `rest_is_deleted_with_the_only_copy`; `a_shorter_file_that_takes_the_name_of_an_open_one_leaves_no_record_outside_the_segments`.
- **Cost:** Such a file loses the name, so a copy that goes on by that name is a corner of L15.
