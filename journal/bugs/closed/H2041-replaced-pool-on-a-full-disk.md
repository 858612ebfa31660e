# H2041: a node with a replaced pool does not start on a full disk

- **State:** fixed.
- **Found by:** a test of the fixes to the data folder.
- **How it showed:** The start failed after a rollback, or without its pool.
- **Cause:** It came with the cure of W2021, whose file had a number in it.
- **Fix:** The number is in the name of an empty file.
- **Test:** The case `replaced_pool_on_a_full_disk`.
