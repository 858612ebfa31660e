# H61: at a limit of 256 files, a listener seated only 16 clients

- **State:** fixed. [H53's fix](H53-clients-take-the-pools-files.md) had caused it.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** A listener with no link and an empty pool hung up on 250 of 600 submissions from 40 clients.
- **Cause:** A file was set aside for every link that there might be.
- **Fix:** Links get a quarter of the limit at most.
- **Test:** The case `low_limit_of_files_hangs_up_on_submitters`, which CI runs.
- **Cost:** None.
