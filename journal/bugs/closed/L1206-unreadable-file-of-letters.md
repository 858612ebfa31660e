# L1206: one unreadable file of dead letters lost all later ones

- **State:** fixed.
- **Found by:** following up a lead of an earlier test.
- **How it showed:** Later letters stayed in memory while the pool deleted them, and a restart lost them.
- **Cause:** New letters are merged with the newest small file, and the write failed if that could not be read.
- **Fix:** Such a file is left as it is.
- **Test:** The case `unreadable_file_of_dead_letters_loses_later_ones`, and `no_failed_call_with_any_ending_after_it_loses_an_accepted_payment`.
