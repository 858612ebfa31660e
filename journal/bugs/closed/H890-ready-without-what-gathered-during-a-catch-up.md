# H890: a node was ready without what had gathered during its catch-up

- **State:** fixed. It was [W147](W147-ready-with-a-record-that-overflowed.md) again, whose cure a later design had dropped.
- **Found by:** the oracle's seed 1001473, once a change to the replay had moved its timing. The fault was there before.
- **How it showed:** A node behind a peer with a cap of 100 kB/s was ready for 0.3 s without 353 payments that it had been shown for 25 s. It denied nothing.
- **Cause:** The peer's record was full of 512 counts of the first backlog, so it dropped 8,000 later ones. When that backlog was complete, the record had only counts of the last second, and none was overdue.
- **Fix:** A full record gives up a count from its middle for each of an echo, as long as later ones are overdue too.
- **Test:** That seed, and `what_a_full_record_was_shown_is_overdue_once_the_rest_has_come`. Three stories written by hand did not show it, since the later payments came as orphans in time.
