# H104: one file that could not be opened stopped every start

- **State:** fixed.
- **Found by:** testing of the store.
- **How it showed:** With EIO on a segment, the `roll` or `synced`, each start ended with an error that named no file.
- **Cause:** A failed read was handled, and a failed `open` was passed up.
- **Fix:** If `format` still opens, such a segment goes into quarantine, and the other two are replaced. A bad inode cannot be renamed either, so an empty `.reach` beside it can say that it is in quarantine. Errors name their file.
- **Test:** The case `one_file_that_cannot_be_opened_stops_every_start`; `no_file_but_the_format_stops_a_start_by_failing_to_open_and_none_costs_anything_once_it_opens`.
- **Cost:** A segment that belongs to another user no longer stops the start either. Until it opens, the node denies nothing with an earlier stamp.
- **Left:** With a watermark that can be neither opened nor removed, the node serves but is `busy`.
