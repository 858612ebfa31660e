# W643: samples that were lacking did not outlast a crash

- **State:** fixed before gaps replaced debts, so no release had it.
- **Found by:** [a search](../../decisions/searching-for-losses.md) that plays the same worlds on debts and on gaps.
- **How it showed:** A node had the IDs of 60 lost payments for 2 s, was killed, and then gave 404 for them.
- **Cause:** Only an unmet count or a slow answer made a linked peer's gaps worth saving, and other payments met the counts.
- **Fix:** So does a sample that is overdue, and a list is saved at once.
- **Test:** `protocol: losses::samples_that_are_lacking_outlast_a_crash_though_no_count_shows_them`.
