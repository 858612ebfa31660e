# W30: more damage to a segment that awaited its repair let a stream give a child without its parent

- **State:** fixed.
- **How it showed:** Once in about 3,200 seeds of a search with damage, expiry and restarts. It takes damage twice in one segment before that is rewritten, which is a moment unless the disk is full.
- **Cause:** The [check after damage](../../decisions/parents-after-damage.md) passed a child whose parent lay intact in a segment that was marked as damaged. More damage there is no news, so the check did not begin anew,
  and streams stepped over the parent and gave the child.
- **Fix:** The check does not pass a child while a parent of it lies in such a segment.
- **Test:** `more_damage_to_a_segment_that_awaits_its_repair_does_not_leave_a_child_without_its_parent`.
- **Cost:** While a full disk keeps a damaged segment from being rewritten, streams that have crossed it wait at the first child of anything in it. Before, they did so only if the damage had taken a parent.
- **Attacked:** by reading each way in which a parent can go without a new check, and with 4,000 runs of the search for parents on a disk that at times makes no files, so that repairs wait.
  The fix held. Backups that are copied over segments did break the order: [W34](W34-stream-steps-over-what-comes-back.md).
