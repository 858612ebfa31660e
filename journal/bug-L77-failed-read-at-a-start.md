# L77: one failed read at a start ended a paused copy

- **State:** fixed for a passing failure. It was left of [L76](bug-L76-failed-read-ends-a-paused-copy.md).
- **Found by:** the attack on the fixes of the store.
- **How it showed:** The store sealed a file that was still being copied back, and 58 of 1,000 payments were lost when the copy went on.
- **Cause:** A failed read of the header of a `.rest`, or of the roll, passed for damage to it.
- **Fix:** Both are tried four times in a fifth of a second. A longer failure still passes for damage, which is [L15](bug-L15-removed-while-being-copied-back.md), since a bad sector must not stop every start.
- **Test:** The case `failed_read_at_a_start_ends_a_paused_copy`, also with `--roll`. CI runs it. A test on the simulated disk did not show the bug, and was dropped.
- **Cost:** None.
