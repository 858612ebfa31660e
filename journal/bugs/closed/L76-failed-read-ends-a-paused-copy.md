# L76: one failed read made the store take the name of a paused copy

- **State:** fixed. It was left of [L15](L15-removed-while-being-copied-back.md).
- **Found by:** testing of the operator's tools.
- **How it showed:** One read of the compactor failed while a copy in order paused. The copy then appended the rest, and the record in which it had paused was lost.
- **Cause:** A read that failed counted as "this file does not end early".
- **Fix:** The repair waits and tries again, as for any other read. Once it may do without a sector, or if the file has no place in the log, it takes two failures in a row for a bad sector, which is L15's damaged original.
- **Test:** The case `one_failed_read_ends_a_paused_copy`; `nor_does_a_read_that_fails_once_cost_it_its_name`.
- **Cost:** None.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
