# H107: one damaged bit on a full disk stalled every follower

- **State:** fixed.
- **Found by:** checking a record of clients' requests against the promises.
- **How it showed:** A follower got 1 of 5,002 intact payments in 40 s.
- **Cause:** The check after damage stopped at any parent in a segment that awaited its rewrite, since more damage there would have gone unnoticed.
- **Fix:** Once the repair is overdue, the store remembers each damaged spot, and a new one begins the check anew. So the check can go by a read of the parent, and hold back descendants as usual.
- **Test:** The case `damage_on_a_full_disk_stalls_all_followers`; `a_repair_that_a_full_disk_puts_off_holds_up_only_the_descendants_of_what_is_lost`.
- **Cost:** One more check for each spot. Beyond 256 in a segment, streams wait as before.
- **Not built:** Only to go by a read. A parent that was damaged after the check had passed its child would then be skipped, and the child listed.
- **Left:** Repeats of children get `busy` until the repair.
