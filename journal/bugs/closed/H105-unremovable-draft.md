# H105: a `draft` that could not be removed stopped every start

- **State:** fixed.
- **Found by:** trying what the documents and the journal admitted.
- **How it showed:** `cannot open the pool …: Is a directory`, without the file's name.
- **Cause:** The error of the removal ended the opening.
- **Fix:** The node warns, and uses `draft.2`. Renaming it aside would fail for a bad inode or a mount point.
- **Test:** The case `unremovable_draft_stops_every_start`; `a_draft_that_cannot_be_removed_stops_neither_a_start_nor_a_repair`.
- **Cost:** None.
