# W312: `forget` succeeded in any folder, and deleted files there

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Given the folder above a node's, it exited with 0, wrote a `state` there, and removed the operator's own `missing.txt`.
- **Cause:** It never checked that the folder was a node's, and then removed the files of earlier releases.
- **Fix:** It refuses a folder with neither `pool` nor `state.tidewire-copy`, before it changes anything.
- **Test:** `node: nothing_is_forgotten_in_a_folder_that_is_no_nodes`, and the case `forget_succeeds_in_any_folder`.
- **Cost:** None.
