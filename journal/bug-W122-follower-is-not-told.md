# W122: a follower is not always told that payments have expired unread

- **State:** open. Before the fix of W88 it was never told.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** One was stopped during its first reading of a pool, and came back after over a `ttl`. Another was away for less than that, while a heal brought old payments that then expired. Neither warned.
- **Cause:** `overdue` goes by the age of the cursor's checkpoint. The first has none, and the second's is young.
- **Fix:** None was tried. An empty checkpoint from the start would date the first, but a node that is catching up would then refuse it. Warning of any record behind the cursor that has expired would alarm every follower that begins at the start of a pool.
- **Test:** The case `follower_is_not_told_what_expired`, which is expected to fail.
- **Cost:** None.
