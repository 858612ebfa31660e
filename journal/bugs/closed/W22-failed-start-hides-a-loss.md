# W22: a start that failed left the next one no sign of a loss

- **State:** fixed.
- **How it showed:** Seed 201820 of the faults of the store: a segment was emptied, one start failed on a read, and the next counted no damage. Only the log of the first told of it.
- **Cause:** A start brought the count of each segment up to date as it went.
- **Fix:** It reads all segments before it changes any count.
- **Test:** `store: a_start_that_fails_does_not_clear_away_the_evidence_of_a_loss`.
- **Cost:** None.
- **Attacked:** 2,000 more seeds found nothing.
