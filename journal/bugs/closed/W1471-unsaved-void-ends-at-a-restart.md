# W1471: a void that a full disk had kept out of its file ended at a restart

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** The folder's volume was full, and `pool` had its own. Restarted over a minute after a revocation, while its peer was down, the node accepted the leaked key's payments. It held the revocation all the while.
- **Cause:** A start that finds an intact `voids` searches only the last minutes of the pool.
- **Fix:** When a new void cannot be saved, the file is renamed over its second copy, which takes no room. The next start then has the older voids, and searches the whole pool. Removing the file would have lost those where it has no copy yet.
- **Test:** The case `void_that_a_full_disk_kept_out_of_its_file_ends_at_a_restart`.
