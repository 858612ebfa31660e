# L62: after a pause, a node went on by a wrong clock though its peer had been put right

- **State:** fixed. It has been shown only in the search `true_time`.
- **Found by:** that search, with seed 315066.
- **How it showed:** A node and its peer were 100 s ahead. The peer was put right while the node was paused. For as long again as the pause, the node went on deleting by its clock.
- **Cause:** A time that has waited through a pause looks earlier, so every earlier time was ignored for that long.
- **Fix:** Only one that the wait explains is ignored.
- **Test:** `protocol: so_is_one_whose_clock_was_put_back_during_the_pause`, which failed before.
- **Cost:** None.
