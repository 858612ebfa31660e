# W39: a stream from a time began behind damage that the repair then undid

- **State:** fixed.
- **How it showed:** In a test, written after reading [W34](W34-stream-steps-over-what-comes-back.md)'s fix. The log's last 40 records were cut off, the repair was overdue, and `from=MS` asked for their time. The file was put right, and the stream never gave them.
- **Cause:** The search steps over such damage with no debt. Having found nothing late enough, it gave the end of the log.
- **Fix:** It gives the place after the last record that it saw, as it does when it finds one. The stream then meets the damage itself.
- **Test:** `nor_does_one_that_begins_at_a_time_within_what_is_missing`, in the store's `vanishing.rs`.
- **Cost:** None.
- **Not tried:** The watcher for `wait=` and `adopt` carry no debt either. The watcher reads from the disk only if it has fallen behind the part of the log that is in memory.
