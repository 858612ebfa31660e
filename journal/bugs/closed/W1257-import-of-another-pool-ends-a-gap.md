# W1257: the import of another pool, or of an older backup, ended a dead node's gap

- **State:** fixed.
- **Found by:** a test of absence on thin lines.
- **How it showed:** A healthy node was retired into the peer of a dead one: `Complete. Imported: 0`. The dead node's gap ended, and 450 of 800 accepted payments were absent.
- **Cause:** A claim's last ID is renewed only every 10 s, so it has often spread, and is in an earlier backup too. Any pool that had it passed for the peer's.
- **Fix:** A node records the name that its peers know each run by, with the identity of the files that the run writes. A gap ends only if the import shows its run, and the last ID too. See [the decision](../../decisions/leave-to-remove.md#which-import-ends-a-gap).
- **Test:** The cases `import_of_another_pool_ends_a_gap` and `only_the_holders_own_folder_ends_its_gap`, and the story `the_import_of_another_pool_that_has_the_last_id_does_not_end_a_gap`.
- **Cost:** A copy of the folder, or a folder of 0.3.0, ends no gap, and takes `forget gaps`. The message formats between nodes are unchanged.
