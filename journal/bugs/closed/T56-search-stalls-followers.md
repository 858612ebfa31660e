# T56: after the upgrade from 0.1.0, one `from=MS` stalled every follower

- **State:** fixed. The search itself is as slow as before, once.
- **Found by:** Testing of the operator's tools.
- **How it showed:** With 500 MB on a slow disk, one `tidewire watch --from` made a ledger's pages wait 15 s and get 503.
- **Cause:** 0.1.0 does not note a segment's times of admission, so the search read them all, in one job that held one of the two turns at the disk. The client asked again, and took the other. What it found was not saved.
- **Fix:** It reads one segment in each turn, ends with its request, and saves what it has found. So the next request, and the next run, go on from there.
- **Test:** The case `from_ms_after_an_upgrade_stalls_all_followers`; the store's `the_times_that_an_earlier_release_left_out_are_read_a_segment_at_a_time_and_only_once`.
- **Cost:** None. The first such search in a full pool of 0.1.0 still takes most of a minute, and gets `busy` until then.
