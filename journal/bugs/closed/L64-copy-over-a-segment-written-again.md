# L64: a file that was put back over its newer form destroyed later OKs

- **State:** fixed. It is [L53](L53-putting-back-overwrites.md) by a plain `mv` or `cp`.
- **Found by:** the attack on the fixes to the store.
- **How it showed:** The growing segment was moved away, and the node wrote it again with 50 more OKs. A `cp` of the moved file into place lost those.
- **Cause:** The newer file had their only copy. A second name for it, which was the first fix, served against `mv`, but `cp` writes through both.
- **Fix:** Such a segment gets a second copy, as a partial file. A segment that loses records has its partial files read again.
- **Test:** The cases `copy_in_order_destroys_later_oks`, `rename_into_place_loses_oks_after_a_full_disk` and `spare_does_not_outlast_a_copied_folder`; `a_file_that_was_moved_away_while_it_grew_can_be_put_back_in_any_way_at_any_time` and the next.
- **Cost:** That segment's room twice, for two to three lifetimes. For want of room the copy becomes a second name. That outlasts a renaming, but `cp` over the file then destroys it.
