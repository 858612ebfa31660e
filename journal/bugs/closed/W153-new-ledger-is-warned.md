# W153: after a heal, a new ledger was warned of what had expired before it began

- **State:** fixed. The fix of [W122](W122-follower-is-not-told.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** It booked all that the node held within a second, and warned.
- **Cause:** As it read, an old checkpoint of the pool took the place of the one that dated its start.
- **Fix:** That gives way only to the pool's newest, or a later one.
- **Test:** The case `new_ledger_is_told_overdue_after_a_heal`; `a_new_follower_is_not_dated_by_a_checkpoint_from_before_it_began`.
- **Cost:** A follower that moves during its first reading starts from the beginning, as the documents say.
