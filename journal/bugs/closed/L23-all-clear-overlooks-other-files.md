# L23: the all-clear overlooked whatever had another name

- **State:** fixed.
- **How it showed:** A pool that had been set aside was moved back with a plain `mv`, which put it inside the new one. The next stop said that the pool "may be removed", and 100 of 100 payments went with it. A copy that had yet to be renamed into place would have gone too.
- **Cause:** The all-clear is for the whole folder, but the store looked only at the names that it uses.
- **Fix:** With any other name in the folder, but for `lost+found` and empty files, the stop warns. It does not log the name, which could be made to read like an all-clear.
- **Test:** The case `all_clear_overlooks_a_pool_within_the_pool`; the store's `anything_in_the_folder_under_a_name_that_the_store_does_not_use_is_told_of`.
- **Cost:** A stray file that is not empty withholds the all-clear until it is removed.
- **Attacked:** Real nodes gave the all-clear within 0.4 s with a folder of 0.1.0, `lost+found`, drafts after `kill -9`, and `*.partial` files after damage.
