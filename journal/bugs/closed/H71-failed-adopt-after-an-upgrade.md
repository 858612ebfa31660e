# H71: after an `adopt` had failed on an earlier release's pool, the node started under no settings

- **State:** fixed. The fix of L59 had brought this form of H59 back.
- **Found by:** testing of the operator's tools.
- **How it showed:** The disk was full. The node then refused both its old settings and the new as `not recorded`, and another `adopt` failed too.
- **Cause:** The empty file that says that a pool has adopted settings is made first, and was not removed again. Such a pool has no label to outrank it.
- **Fix:** A failed adoption removes that file if it has made it. After a kill at that point, another `adopt` is still the cure.
- **Test:** The case `failed_adopt_after_an_upgrade_stops_every_start`; `nor_has_one_of_a_pool_that_an_earlier_release_has_filled`.
- **Cost:** None.
- **Attacked:** only by running its case again.
