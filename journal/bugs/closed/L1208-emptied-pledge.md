# L1208: an emptied or removed pledge passed for a folder without one

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** `verify` said `Sound`, the start logged nothing, and imported payments expired with no letter.
- **Cause:** Release 0.2.1 kept no pledge, and nothing told its folders from later ones.
- **Fix:** A `state` that lists its runs is from a release that writes the pledge first. Beside that, no pledge is a damaged one. A folder that 0.3.0 has last used has no such sign.
- **Test:** The case `emptied_pledge_passes_for_a_folder_without_one`, also with `--removed`, and `a_pledge_that_is_empty_or_gone_is_damaged_only_in_a_folder_that_has_had_one`.
