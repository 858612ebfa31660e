# T226: the runbook's restore gave status 1 at a network of one

- **State:** fixed.
- **Found by:** the attack on the fixes for import.
- **How it showed:** `16 are too old for the node, but no peer has confirmed its clock`, just after the backup.
- **Cause:** A cost of the fix for [L89](L89-import-calls-living-payments-expired.md) that had been underrated: any pool in steady use has expired records, and the backup had no `state`.
- **Fix:** The runbook copies `state` into the backup, and an import looks for it there.
- **Test:** `a_network_of_one_restores_a_backup_in_which_something_has_expired`, which runs the runbook's own lines.
- **Cost:** After a reboot, or with a backup of `pool` alone, it still takes `--clock-is-right`. So it does if the node stopped within a tick of its very first OK, on which the first form of the test failed.
- **Not built:** To count the pool's newest admission as a time that has come. One payment that was accepted after a step ahead would then give up all before it.
