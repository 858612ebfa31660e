# T82: followers warn in vain after a new node's clock was hours behind

- **State:** open. It is left of [W138](bug-W138-overdue-by-a-refuted-clock.md).
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** A node with an empty folder started 3 h behind, and was put right. Its followers had missed nothing, and said that payments may have expired unread.
- **Cause:** Such a node has no other time to date their checkpoints by, so the step looks like an absence.
- **Fix:** None was tried. It would take a date by the steady clock in each cursor, which no other node could judge.
- **Test:** The case `overdue_after_a_clock_that_was_behind` is expected to fail.
- **Cost:** None.
