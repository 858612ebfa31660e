# T1041: a test of the store raced the repair that it set off

- **State:** fixed. The store was right.
- **How it showed:** `a_file_that_is_renamed_over_an_open_one…` failed once in 200 runs on a busy machine, with "it vouches for a file that is not its own".
- **Cause:** The read that finds the strange file wakes the compactor, and looks again if that has swapped a file meanwhile. If the repair was done by then, the payment was on the disk, and the store said so. In all four such answers of 1,500, a restart after a loss of power held every payment, with the strange file removed.
- **Fix:** No file can be made while the test asks. It then passed 1,500 runs of 1,500.
