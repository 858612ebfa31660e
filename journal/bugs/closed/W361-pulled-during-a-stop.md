# W361: what a stopping node had pulled was denied after its restart

- **State:** fixed. It was left of [W351](W351-what-came-during-a-stop.md).
- **Found by:** testing of the fixes of denials.
- **How it showed:** Once its holders had died: 404, and a digest without it.
- **Cause:** Only what the flood brought was named.
- **Fix:** All that a stopping node leaves out is named.
- **Test:** The case `what_was_pulled_during_a_stop_is_denied`.
- **Cost:** None.
