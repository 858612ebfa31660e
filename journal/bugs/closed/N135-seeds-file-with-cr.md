# N135: a `seeds-file` with CR line ends was read as one comment

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The node was a ready network of one, and what it accepted reached nobody.
- **Cause:** That of [W320](W320-files-of-keys.md), whose fix had missed this file.
- **Fix:** CR ends a line too. No other file that an operator writes is split into lines by hand.
- **Test:** The case `seeds_file_with_cr_is_read_as_empty`.
- **Cost:** None.
