# L92: a payload that posed as a sealed segment misled the import of a single file

- **State:** fixed.
- **Found by:** testing of the store, by reading.
- **How it showed:** The last of four payments held a record, a directory and a trailer with checksums of its own. The import sent only that record, and exited with 0.
- **Cause:** A secret that an index bore out won over one that covered more bytes. And with an index only the count was checked, and not the bytes that were skipped.
- **Fix:** The secret that covers most bytes wins, and any skipped byte is a flaw.
- **Test:** The case `import_is_misled_by_a_segment_within_a_payload`; `a_segment_that_poses_within_a_payload_does_not_stand_for_the_file`.
- **Cost:** None.
