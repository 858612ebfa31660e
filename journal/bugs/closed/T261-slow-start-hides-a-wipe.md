# T261: a wiped node with a slow start called nobody back

- **State:** fixed. It was a regression of the fix for [H82](../open/H82-dialler-is-known-by-its-place.md), and no release had it.
- **Found by:** the attack on the fixes of the API.
- **How it showed:** A dialler was wiped while it sent a backlog, and its syncs took 1.1 s at its next start. Its former listener gave no digest for the 90 s that were watched.
- **Cause:** That fix made `secret` one step earlier. The step that dates the folder then no longer saw that it was new, and went by the file's age.
- **Fix:** That step makes the file again, and the other only reads it.
- **Test:** The case `wiped_node_with_a_slow_start_calls_nobody_back`.
- **Cost:** None.
