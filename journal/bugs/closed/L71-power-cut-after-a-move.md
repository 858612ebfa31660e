# L71: a loss of power just after a folder was moved or restored took even the new OKs

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A folder was moved to another ext4 volume by `mv`, and its node accepted 100 payments. After a loss of power `format` and the sealed segment were empty, and the node did not start.
- **Cause:** A start synced only the folder and the newest segment. Linux may take 30 s to write a copy by itself.
- **Fix:** A start syncs every file of the pool that a record rests on, and the node's own small files. A running node does so before it confirms anything in a folder that has taken its own one's place.
- **Test:** The case `power_cut_after_a_move_loses_new_oks`, which needs root; `a_folder_that_has_just_been_copied_is_synced_by_the_start`.
- **Cost:** One sync for each segment at a start, up to some 550. After a copy, the start waits until that is on the disk.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
