# W201: a running node did not notice a backup that it may not open

- **State:** fixed. It was left of [L79](L79-file-that-cannot-be-opened.md).
- **Found by:** the attack on the fixes of the store.
- **How it showed:** Root renamed a backup over a mended segment, without the `chown`. The node logged nothing, and denied a payment that the backup had.
- **Cause:** Only the stop took a failed `open` for a change.
- **Fix:** If the name now leads to another file, that is damage: the segment is written again, and the other goes into quarantine. A `draft` that may not be opened becomes foreign, and no longer stops a start.
- **Test:** The case `unopenable_backup_is_denied_in_silence`, which needs root; `a_file_that_cannot_be_opened_is_neither_vouched_for_nor_deleted`.
- **Cost:** None. A start still refuses a segment that it may not open.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
