# W156: the segment of the run just after a backup escapes adopted settings

- **State:** open. It is left of [W144](bug-W144-put-back-after-adopt.md).
- **Found by:** the attack on that fix.
- **How it showed:** A backup was restored, and adopted a shorter `ttl`. The next segment of the replaced pool was renamed into place, over the empty one that `adopt` had made. The node served a payment that is now invalid, and its peer hung up on it.
- **Cause:** It has the number of the pool's own newest segment, and passes for the unsynced end of that.
- **Fix:** None was tried. The runbook's commands replace nothing, and are safe. A start could salvage what lies beyond the watermark if the last run is known to have written nothing.
- **Test:** The case `next_runs_segment_escapes_adopted_settings` is expected to fail.
- **Cost:** None.
