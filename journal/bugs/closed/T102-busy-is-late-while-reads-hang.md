# T102: while reads hung, `busy` took 15 s

- **State:** fixed.
- **Found by:** comparing the documents, one of which gave this as the rule.
- **How it showed:** A disk neither read nor failed. Whoever needed it got `busy` after 15 s, where a second is promised.
- **Cause:** The API timed only its own wait, which does not tell a read that hangs from a queue for a thread.
- **Fix:** The node times each call to the pool's disk (`node/src/timed_disk.rs`). A request that has waited 0.8 s for the pool gets `busy` if some single read has lasted as long. So does a submission that the relay's thread has taken, if that thread's own read hangs.
- **Test:** `and_should_do_so_within_a_second`, in the node's `disk.rs`.
- **Not built:** A limit of a second on the wait itself. It would refuse the reads and the repeats of every node that is merely crowded.
- **Cost:** Two locks and a look at the clock for each read, which was not measured. A disk that takes over 0.8 s for one read serves only what a retry finds in the cache. At first it also refused every waiting child, which was [T257](T257-slow-read-refuses-waiting-children.md).
  Streams still wait. So do the status and the search for what a follower has missed, for up to 15 s.
