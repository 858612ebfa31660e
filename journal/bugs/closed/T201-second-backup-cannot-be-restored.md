# T201: a backup that was made again under its name could not be restored

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The import refused it for holding two pools.
- **Cause:** `cp` copies into a folder that exists.
- **Fix:** The runbook copies under a new name and renames that, keeping the earlier backup beside it. Its first form caused [L97](L97-backup-misses-its-volume.md).
- **Test:** `a_backup_can_be_made_again_under_its_name_and_holds_a_pool_that_is_only_linked`.
- **Cost:** Earlier backups must be cleared away. To have the runbook remove `$backup` would destroy whatever else an operator keeps there.
