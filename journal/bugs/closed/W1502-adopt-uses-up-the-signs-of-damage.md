# W1502: `adopt` uses up the signs of damage

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** One of 40,000 unconfirmed payments was damaged, and the operator ran `adopt` before the next start. The node then gave 404 for it, and a whole digest.
- **Cause:** `adopt` opens the store without the pledge. The store mended the segment, and kept the loss only in memory, for a pledge that never asked.
- **Fix:** A start writes every loss to `lost` before it changes anything. The loss stays there until the pledge has synced what follows from it, so it does not matter who opens the store first. See [the decision](../../decisions/losses-without-ids.md).
- **Test:** The case `adopt_makes_a_damaged_only_copy_absent`, and `a_loss_in_an_unsealed_segment_outlasts_its_repair_until_the_owner_has_taken_and_settled_it`.
