# W290: an intact segment was taken for foreign, and its payments denied

- **State:** fixed.
- **Found by:** testing of the store.
- **How it showed:** One `.count` and the `roll` were removed. After a restart, 20 accepted payments got 404, a child was listed without its parent, and no damage was counted.
- **Cause:** A segment that nothing listed was foreign, even if the list itself was lost.
- **Fix:** See [the rule](../../decisions/own-files.md). A running store also writes missing entries again.
- **Test:** The case `intact_segment_is_disowned_and_denied`; `a_segment_that_the_manifest_has_lost_is_taken_back`, `a_running_store_writes_its_manifest_again`.
- **Cost:** Beside a torn or lost manifest, a start reads foreign segments once.
