# W289: another pool that was copied into `pool` made a node disown its newest segment

- **State:** fixed.
- **Found by:** testing of the store.
- **How it showed:** After a clean restart, all 20 accepted payments got 404.
- **Cause:** The node wrote `format` again, but not the watermark or the roll. The next start then went by the other pool's higher numbers.
- **Fix:** A running store writes those again every 5 s and as it closes. A start quarantines, and so takes back, a segment that may be its own: see [the rule](../../decisions/own-files.md).
- **Test:** The case `copied_pool_makes_a_node_disown_its_newest_segment`; `also_as_it_closes_after_another_pool_was_copied_over_it`, and the test after it.
- **Cost:** Two small reads and a listing every 5 s.
- **Left:** If a stopped node's `format` is overwritten too, the folder is the other pool's by all that it says. The node's own files are counted as damage, named in the log and kept for `import`.
