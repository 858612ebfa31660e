# H1212: one file that could not be opened stopped all expiry

- **State:** fixed.
- **Found by:** a review.
- **How it showed:** The pool grew to its limit, and the node was `busy` until the fault ended.
- **Cause:** The compactor always took the oldest dead segment first, ended its round when a job failed, and opened a file to delete it.
- **Fix:** A job that fails is set aside for half a second, and the others go on (`store/src/compactor/jobs.rs`). Deleting goes by the inode.
- **Test:** The case `one_unopenable_segment_stops_all_expiry`, and `a_segment_that_cannot_be_removed_holds_up_no_other`.
