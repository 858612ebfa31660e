# W309: a follower was not told of a damaged payment that expired

- **State:** fixed.
- **Found by:** testing against a record of clients' requests.
- **How it showed:** A payment came late, had one bit damaged, and expired while its node was down. A follower got neither it nor `overdue`.
- **Cause:** The node looked for what had expired in the index, and in what it had cleared away. A damaged record is in neither, and its stamp may be unknown.
- **Fix:** A follower is told once if damage is found, after its checkpoint, in a segment that it has yet to finish (`api/overdue.rs`).
- **Test:** `node: so_is_one_that_had_yet_to_read_what_damage_has_taken`, and the case `follower_is_not_told_of_a_damaged_payment_that_expired`.
- **Cost:** Such a follower is warned even if peers bring everything back, which is one more form of [T82](../open/T82-needless-warning-after-a-clock-behind.md). At first the node kept this in memory, which was [W326](W326-second-restart-loses-a-warning.md).
- **Not built:** To enter the gap among what was cleared away. That record keeps only the greatest position and stamp, and a start hides up to that stamp, so a guessed one could have hidden living payments.
