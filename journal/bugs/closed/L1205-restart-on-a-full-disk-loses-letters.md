# L1205: a restart on a full disk lost dead letters

- **State:** fixed.
- **Found by:** a test of the operator's tools. A review had found it too.
- **How it showed:** Letters that waited for room were gone after a clean restart, and both counters were 0.
- **Cause:** They left the pledge, and so the pool, while they were only in memory.
- **Fix:** They leave once their file is synced. Only a pool that has itself had no room for 2 s deletes them sooner. The pledge's head then has their number, which the next start logs and counts.
- **Test:** The case `restart_on_a_full_disk_loses_dead_letters`, and `no_failed_call_with_any_ending_after_it_loses_an_accepted_payment`.
- **Cost:** While letters cannot be written the pool grows, and clients may get `busy` for 2 s.
