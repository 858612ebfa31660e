# H59: an `adopt` that failed on a full disk kept the node from starting

- **State:** fixed. [L46's fix](L46-pool-moved-back.md) had caused it.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** `adopt` ended with `No space left on device`, and the node then refused the settings that it had always had.
- **Cause:** The label had been renamed, which needs no room, before the file `network` could not be replaced.
- **Fix:** The label is put back. After a crash between the two, `adopt` has to be run again.
- **Test:** The case `failed_adopt_stops_the_start`; `an_adoption_that_fails_has_changed_nothing`.
- **Cost:** None.
