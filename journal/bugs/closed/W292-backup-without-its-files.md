# W292: a backup that had only `format` was restored as `Complete`

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** `Complete. Imported: 0`, of 1,000.
- **Cause:** Nothing demanded a watermark or a roll, and the runbook's line hid the status of `cp`.
- **Fix:** An import needs both ([L91](L91-lost-manifest-hides-a-loss.md)). The runbook copies under another name, and renames only a whole copy.
- **Test:** The case `backup_without_its_files_is_complete`; `a_copy_that_lacks_any_of_the_files_is_whole_or_says_that_it_is_not`, over every subset of a pool's files; `a_backup_whose_copy_fails_says_so_and_leaves_the_node_running`.
- **Cost:** The import of an empty pool whose very first start was cut short gives status 3.
