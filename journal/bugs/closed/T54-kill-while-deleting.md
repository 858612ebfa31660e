# T54: a kill while an expired segment was being deleted passed for damage

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** After such a kill, a node with 1.5 million payments was unready for 8 to 13 s, and its children and followers waited as long. It said that a parent might be lost.
- **Cause:** A segment was struck from the manifest before its file was removed. A file without an entry is taken for a lost one that has come back, which has every parent in the log looked up.
- **Fix:** Its entry is first renamed to `N-expired.count`. Then the file is removed, and only then is it struck out. A start that finds such an entry does not miss the file, and takes one that is still there for an ordinary segment. Where the entry cannot be renamed, the old order holds.
- **Test:** The case `kill_while_deleting_passes_for_damage`; the store's `no_crash_during_a_deletion_passes_for_damage_or_for_a_file_that_has_come_back`.
- **Cost:** One more sync of the folder for each segment. An earlier release that starts after such a crash may report the expired segment as missing.
