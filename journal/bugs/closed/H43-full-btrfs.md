# H43: on a full btrfs a node did not start, and deleted nothing

- **State:** fixed. The fix was tried only on an imitation of that file system.
- **Found by:** Testing of the operator's tools.
- **How it showed:** On a real btrfs whose metadata was full, even `ftruncate` failed. A start ended with `No space left on device`, and a running node kept its expired segments. It is H23 again.
- **Cause:** A start always cut the newest segment, even to the size that it had. And a roll that could not be written was emptied, which came before each deletion.
- **Fix:** A start cuts only a file that is too long, and leaves that to sealing if the disk is full. A roll that can be neither written nor emptied is removed, and made again when there is room. Neither it nor the watermark has to be made at a start.
- **Test:** The case `no_start_and_no_deleting_on_a_full_btrfs`; the store's `a_store_opens_and_deletes_on_a_full_disk_that_cannot_even_cut_a_file`.
- **Cost:** None.
