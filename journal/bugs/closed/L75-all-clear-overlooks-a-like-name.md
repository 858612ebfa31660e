# L75: the all-clear overlooked a file whose name resembled the store's own

- **State:** fixed. It was left of L23.
- **Found by:** testing of the operator's tools.
- **How it showed:** A segment was put back as `NUMBER.quarantined`, without a tag. It was never read, and the stop said that the pool may be removed.
- **Cause:** Any numbered name with one of the store's endings passed for its own, though it reads only those that it can parse.
- **Fix:** A name is its own only if the code that reads such files takes it (`folder/names.rs`).
- **Test:** The case `all_clear_overlooks_a_name_like_its_own`; `anything_in_the_folder_under_a_name_that_the_store_does_not_use_is_told_of`.
- **Cost:** None.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
