# W358: during an upgrade, a partition can double the child of an early payment

- **Kind:** Wrong answers
- **Summary:** While bridges of two releases are cut apart, the child of a payment that was dated over an hour ahead can become two transactions. Count payments by their legacy ID.
- **State:** open. The fix of [W341](../closed/W341-children-double-during-a-restart.md) caused it.
- **Found by:** testing of the fixes for clients and replaced pools.
- **How it showed:** The parent was dated over an hour ahead, and spent once it no longer was. Across a cut, 100 of 100 children doubled beside a bridge of an earlier release.
- **Cause:** The old bridge wraps the child without that parent, and the new one with it. The new one waits 15 s for the other, which a cut outlasts.
- **Fix:** None. An old bridge that restarts makes the new bytes too, so no rule agrees with all old bridges. The fix of W341 stays: that bug took only a restart, and this one ends with the upgrade.
- **Test:** The case `old_and_new_bridge_double_a_child` is expected to fail.
