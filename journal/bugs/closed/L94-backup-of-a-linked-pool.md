# L94: the runbook's backup of a linked pool held only the link

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** After the disk was replaced, none of 1,000 payments could be restored.
- **Cause:** `cp --archive` copies a link as a link.
- **Fix:** The runbook copies `pool/.`.
- **Test:** `a_backup_can_be_made_again_under_its_name_and_holds_a_pool_that_is_only_linked`, which runs the runbook's own lines. The first script had a copy of the old command, and so was not kept.
- **Cost:** None.
