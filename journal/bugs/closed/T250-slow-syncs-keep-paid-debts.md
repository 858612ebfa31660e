# T250: while syncs took over a second, paid debts never left `state`

- **State:** fixed. It was in no release.
- **Found by:** Testing of the operator's tools.
- **How it showed:** With syncs of 1.2 s, a whole node still had a dozen debts on its disk 40 s after they were paid. A peer was retired, and the node restarted. It and its peer then refused digests.
- **Cause:** A debt leaves the record only after a sync of the pool. Each save began its own, and gave up on it after a second.
- **Fix:** The saver keeps the first sync that outlasts its save, with all the evidence from then on. When that sync ends, the older evidence goes.
- **Test:** `and_they_do_though_each_sync_outlasts_its_save`, and the case `slow_disk_revives_paid_debts`.
- **Cost:** None.
