# W156: the segment of the run just after a backup escaped adopted settings

- **State:** fixed. It was left of [W144](W144-put-back-after-adopt.md).
- **Found by:** the attack on that fix.
- **How it showed:** A backup was restored, and adopted a shorter `ttl`. The next segment of the replaced pool was renamed into place, over the empty one that `adopt` had made. The node served a payment that is now invalid, and its peer hung up on it.
- **Cause:** A folder and its copy go on with the same numbers. So that segment passed for the unsynced end of the pool's own newest.
- **Fix:** An `adopt` that changes anything enters its own segment as finished, and moves the numbers on by a random million or more. Any later segment of a copy is then one that has come back, and is held to the present settings.
  So does a start at which an empty pool takes other settings, which the attack on this fix found.
- **Test:** The cases `next_runs_segment_escapes_adopted_settings` and `empty_pool_takes_settings_without_parting`; `so_does_a_segment_that_was_written_after_the_backup_whichever_run_that_was`.
- **Cost:** One more empty `.run` file. The numbers last for over 16,000 changes of settings. Two copies that both adopt come to the same ones once in 15,000.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
