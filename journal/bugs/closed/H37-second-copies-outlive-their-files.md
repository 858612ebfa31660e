# H37: a second copy brought an old key back, and a kill could lose that of the bans

- **State:** fixed. Both came with the fix for [H33](H33-damaged-bans-stop-the-start.md).
- **How it showed:** A real node's key file was replaced by a link to a new key. The old secret stayed in the folder, and when the new file was emptied, the node ran with the old key, which may have been stolen.
  And a node whose `bans.txt` had a new ban and a bad line was killed as it wrote the copy. It did not start again, and the copy's bans were gone.
- **Cause:** No copy was made beside a link, but one that lay there was still read. And the copy of the bans was removed and written anew while it was the only sound one.
- **Fix:** A copy beside a link or a pipe is not read, and is removed once the key has been. A copy that stands in for `bans.txt` is left as it is.
- **Tests:** `a_key_that_a_link_has_replaced_leaves_no_copy_and_never_comes_back` and `the_copy_of_the_bans_is_left_alone_while_it_is_the_only_sound_one`.
- **Cost:** None.
- **Attacked:** `tidewire key` never gave the old key once its file had been replaced by a pipe, a folder, a link to nothing or a link to zeros. The last three are refused, and leave the copy where it is.
  A real node with a bad `bans.txt` was killed 120 times within 60 ms of its launch. It started after every third kill, and had every ban.
