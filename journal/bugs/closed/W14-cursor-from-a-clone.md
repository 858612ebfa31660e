# W14: a cursor from a clone skipped admissions at the original

- **State:** fixed.
- **How it showed:** A node was started on a copy of the folder of a running one. A cursor from it skipped 100 of 200 at the original.
- **Cause:** A cursor bore the tag of the run that wrote its position, even where that lay beyond the last record of the run. The two folders share that run, but the original holds more of it.
- **Fix:** A cursor bears the tag of the run that gave it out, and counts only in a folder that descends from that run. Only the cursor of a record, in a folder that has never lost one, keeps the old tag. Cursors of 0.1.0 still count.
- **Test:** `store: vanishing.rs`, the two tests of a clone.
- **Cost:** After a restore from a copy, more cursors start from the beginning.
- **Failed attempts:** Giving every cursor the tag of its run made a restored copy repeat what it need not, which `power.rs` forbids.
- **Attacked:** A cursor still skipped at the clone if the original had lost a record later in the run that was cloned. Each finding of damage now moves the tag on (`a_cursor_that_passed_damage_in_the_run_that_was_cloned_skips_nothing_at_the_clone`). That costs an empty file each time, and repeats after a crash that comes before the file is made.
