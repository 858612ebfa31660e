# L91: a lost part of the manifest hid the loss of confirmed records

- **State:** fixed.
- **Found by:** a review of the limits in `docs/store.md`.
- **How it showed:** In the store's tests, a start counted no damage for a segment that was removed with its `.count` and the `roll`, nor for one that was cut at a record's end beside a damaged watermark or without its `.count`.
- **Cause:** A missing roll or watermark said nothing, and nothing passed for no loss. A full disk removed the roll on purpose, so its absence could not count.
- **Fix:** A full disk renames the roll to `roll.lapsed`. A missing or damaged roll or watermark is damage, and so is a sealed segment that has lost both its index and its count. The node then checks all parents, and catches up.
- **Test:** `a_segment_that_is_removed_with_its_entry_and_the_roll_does_not_pass_for_expired`, and the two after it.
- **Cost:** The loss of one of those files alone now counts as damage. So does, once, a roll that an earlier release removed on a full disk.
- **Failed attempt:** At first any finished segment without a count was damage. A loss of power while an entry is renamed can leave that, as `whatever_is_found_after_a_crash_…` showed.
- **Left:** While a crash or a full disk has left the roll empty or torn, a segment can still be removed with its `.count` unnoticed. That folder is the same as one in which the segment had been empty, and deleted.
