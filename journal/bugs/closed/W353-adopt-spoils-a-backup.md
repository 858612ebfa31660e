# W353: `adopt` spoiled a backup

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Given the path of a pool in place of the folder above, it made an empty pool inside, and exited with 0. `import` then refused the backup, and `verify` called it sound and empty.
- **Cause:** Locking a pool makes its folder. `verify` guarded against that, and `adopt` only looked for the folder above.
- **Fix:** It refuses a folder that has no `pool`, and says which one to name.
- **Test:** The case `adopt_spoils_a_backup`.
- **Cost:** None. A folder without a pool takes any settings.
