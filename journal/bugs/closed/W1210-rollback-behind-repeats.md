# W1210: a rollback behind repeats and imports went unnoticed

- **State:** fixed.
- **Found by:** a test of the operator's tools. A test of the core had found the form with repeats.
- **How it showed:** One of two nodes was retired into the other, whose pool then went back to a snapshot. Nothing was logged or marked, and the only copy got 404.
- **Cause:** Only a new submission or import was pledged, and only that moved the position which the pool must reach.
- **Fix:** Every OK is pledged, and so is what an import finds there already. The position also follows what peers send. See [the decision](../../decisions/letting-go.md) for how such rows make no false letters. The first form of the fix passed in some runs only: the retired peer's last signs were applied a fifth of a second later, and struck off the import's rows. They are now applied before any repeat is entered.
- **Test:** The case `rollback_after_a_retirement_goes_unnoticed`, also with `--repeat`, and `a_repeat_is_pledged_and_is_a_dead_letter_unless_a_peer_is_known_to_have_synced_it`.
- **Cost:** A repeat's OK waits for a write of the pledge, and on two volumes for its sync.
