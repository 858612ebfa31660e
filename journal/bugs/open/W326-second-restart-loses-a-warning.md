# W326: a second restart loses the warning of a damaged payment that has expired

- **State:** open. It is no regression: `16d6c9c3` has it too, and the fix of [W309](../closed/W309-damaged-and-expired-unread.md) is incomplete.
- **Found by:** testing of the store's fixes.
- **How it showed:** A payment was damaged, and expired while its node was down. The node was started, and restarted cleanly before a follower asked. That got neither the payment nor `overdue`. Without the second restart it is told.
- **Cause:** By reading, `Damage::of` goes by `Stats::damage_found` and `damaged_before`, which are only in memory.
- **Fix:** None. Left to try: record with what was cleared away how far the dropped records reach, by position alone, since a guessed stamp could hide living payments.
- **Test:** The case `second_restart_loses_the_warning_of_damage`, which is expected to fail.
- **Failed attempts:** None was built.
