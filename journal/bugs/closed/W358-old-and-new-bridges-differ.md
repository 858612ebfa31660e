# W358: during an upgrade, a partition can double the child of an early payment

- **State:** closed by the steps of the upgrade. The fix of [W341](../closed/W341-children-double-during-a-restart.md) caused it.
- **Found by:** testing of the fixes for clients and replaced pools.
- **How it showed:** The parent was dated over an hour ahead, and spent once it no longer was. Across a cut, 100 of 100 children doubled beside a bridge of an earlier release.
- **Cause:** The old bridge wraps the child without that parent, and the new one with it. The new one waits 15 s for the other, which a cut outlasts.
- **Fix:** The guide has all bridges of 0.2.0 stopped before a later one starts. No code can do it: an old bridge that restarts makes the new bytes too, so no rule agrees with all old bridges. The fix of W341 stays: that bug took only a restart, and this one ends with the upgrade.
- **Test:** The case `bridges_that_are_upgraded_together_make_one_child`.
