# W178: one failed read of the roll hid a segment that was put back from followers

- **State:** fixed with [L77](L77-failed-read-at-a-start.md).
- **Found by:** the attack on the fixes of the store.
- **How it showed:** In a pool with no other finished segment, the node served 100 payments that a follower was never given.
- **Cause:** No roll and no counts pass for a pool of the first releases, so the file took its old place, behind the cursor.
- **Fix:** The entries stand in for a roll that cannot be read or is damaged, even if there are none.
- **Test:** The case `failed_read_of_the_roll_hides_a_segment_from_followers`. CI runs it.
- **Cost:** None.
- **Attacked:** Only its case was run again. [The list of tests](../../testing.md) has the finds.
