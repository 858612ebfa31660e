# L97: the runbook's backup did not reach a mounted or linked volume

- **State:** fixed. The fix of [T201](T201-second-backup-cannot-be-restored.md) caused it: the runbook of `16d6c9c3` passes.
- **Found by:** testing of the store's fixes.
- **How it showed:** With a link to a volume in `backup`, the lines succeeded, but the backup was on the local disk. With a mount point they failed, and left the copy beside it. A folder's other files were moved to a name that the runbook said to remove.
- **Cause:** The copy was made beside `$backup`, and renamed over it.
- **Fix:** It is made inside `$backup`, renamed to `$backup/pool`, and removed if copying fails.
- **Test:** `a_backup_goes_into_a_linked_folder_and_moves_nothing_else`, and the case `backup_to_a_mounted_volume_fails`.
- **Cost:** A restore names `$backup/pool`, since an import refuses a folder that also holds an earlier backup.
