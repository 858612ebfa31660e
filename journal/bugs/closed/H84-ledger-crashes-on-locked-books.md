# H84: `ledger.py` crashed when somebody read its books for over 5 s

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A query of 8 s ended it with `database is locked`, and status 1.
- **Cause:** A reader holds up a commit, and SQLite waits for 5 s by default.
- **Fix:** It waits for up to a week. A write-ahead log would spare it the wait, but a copy of the books alone would then lack the latest payments.
- **Test:** The case `ledger_crashes_when_its_books_are_read`, which CI runs.
- **Cost:** It books nothing meanwhile, and warns if that takes a `ttl`.
- **Attacked:** Only its case was run again. [The list of tests](../../testing.md) has the finds.
