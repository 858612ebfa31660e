# W197: going back to 0.1.0 gave a file that had been put back its old place

- **State:** fixed for this release. It was caused by [L15](L15-removed-while-being-copied-back.md)'s fix.
- **Found by:** testing of the operator's tools.
- **How it showed:** A file without an index was put back and read. After a run of 0.1.0 and another upgrade, 100 children were listed before their parents, and a follower skipped them.
- **Cause:** Such a file keeps its name, and only an empty `.rest` says that it has no place in the log. 0.1.0 sealed and entered it, and this release ignored a `.rest` beside a sealed file.
- **Fix:** An empty `.rest` counts whatever the file is. The segment that 0.1.0 has entered counts as lost, and its records are salvaged to the end of the log.
- **Test:** The case `going_back_revives_a_file_that_was_put_back`; `a_file_that_has_no_place_in_the_log_does_not_get_one_by_a_run_of_an_earlier_release`.
- **Cost:** That upgrade reports damage. While 0.1.0 runs, it gives such a file its old place, as it does any that is put back.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
