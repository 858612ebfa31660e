# L59: an earlier release's backup ran under settings that were adopted since

- **State:** fixed. It was left of [L46](L46-pool-moved-back.md).
- **Found by:** the attack on the fixes to the operator's tools.
- **How it showed:** A pool was copied under 0.1.0. The node was upgraded, and adopted other settings. When the copy was restored, it started without a word. A shorter `ttl` would delete what that held.
- **Cause:** The copy has the pool's tag and no label, so the file `network` took it for a pool whose label was lost, and stood in.
- **Fix:** An empty file notes that the pool's settings have been changed, and `network` then stands in no longer. At first the note was in `network` itself, where one start of an earlier release wiped it.
- **Test:** The case `going_back_forgets_an_adoption`; `a_backup_of_an_earlier_release_does_not_take_settings_that_were_adopted_since`.
- **Cost:** Such a pool needs `adopt` if its label is removed.
