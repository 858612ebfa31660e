# T202: streams stall behind over a million parents that have come back

- **State:** open.
- **Found by:** a review of the limits in `docs/store.md`.
- **How it showed:** In the store's tests, the check after damage does not end once 1,048,640 parents lie behind their children. That is seven lost segments in which every payment has a child. Over 67 million descendants of a lost parent do the same, by reading.
- **Cause:** The order in which streams list returned parents is kept in memory, and bounded at some 100 MB. The check waits until some expire.
- **Fix:** None yet. That order would have to go on the disk.
- **Failed attempt:** With `PROMOTED_MAX` lifted, the check ended, but the test took 150 MB for its one million. A few million would have a node of 256 MB run out of memory in place of waiting.
- **Test:** `streams_get_past_over_a_million_parents_that_have_come_back` is expected to fail.
- **Cost:** Followers must move to another node meanwhile. Starting afresh puts the log in order.
