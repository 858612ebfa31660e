# L55: a sealed segment that is copied over the active one hides the OKs that follow

- **State:** fixed. It is [L52](L52-another-file-under-the-name.md) for a plain `cp`.
- **Found by:** the attack on the fix of L52. It is older than that.
- **How it showed:** After a backup was restored, the replaced folder's segment was copied over the running node's empty one. The node confirmed 60 more, and denied them all after a restart.
- **Cause:** The file kept its inode, and only one that was too short counted as damage. The node wrote inside the copy, and the next start believed the copy's index.
- **Fix:** An active file that is longer than the writer has ever tried to make it is damage too. That is asked before each write and after each sync.
- **Test:** `store: nor_does_one_that_is_copied_over_it_hide_what_is_written_afterwards`, and the case `copy_in_place_hides_later_oks`.
- **Cost:** None. What the copy held is not salvaged, so it has to be put back as the runbook says.
