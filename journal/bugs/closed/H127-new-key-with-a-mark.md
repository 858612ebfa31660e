# H127: a new key with a byte order mark left the old one in force

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** The node logged that the file was damaged, and ran with the key that had been replaced.
- **Cause:** Any byte beyond ASCII passed for damage.
- **Fix:** Small files are decoded by their mark. And a file that has another whole key anywhere in it is meant as a new key, so if it is malformed the node does not start.
- **Test:** The case `new_key_with_a_mark_leaves_the_old_in_force`.
- **Cost:** None.
