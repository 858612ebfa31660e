# T1484: a loss that has long expired is doubted for another lifetime

- **State:** fixed. No release had it.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** A node was killed, lost the end of its newest segment, and was down for a lifetime. With its earlier peers gone, it refused digests and 404s of its downtime's stamps.
- **Cause:** The loss was bounded by the time of the start, and not by the end of the last run.
- **Fix:** It is bounded by the later of the last record and the last write of the watermark. The record alone would not do, since it may be stale. Without either, the start still counts.
- **Test:** The case `loss_that_has_long_expired_stops_digests_of_new_stamps`, and `a_loss_is_bounded_by_the_last_run_only_if_both_its_record_and_its_pool_show_when_that_ended`.
