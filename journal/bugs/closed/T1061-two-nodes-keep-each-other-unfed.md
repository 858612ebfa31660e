# T1061: two nodes that dial only each other can refuse digests for good

- **State:** fixed. 0.2.1 has it too. No answer was wrong.
- **Found by:** the random search on real nodes.
- **How it showed:** In the world 4100017 of the random search on real nodes: in 6 of 18 runs, and in one of two on 0.2.1. The pair is cut for 30 s, and heals at 100 kB/s. World 4100448 ended the same way, with no fault but a line of 50 kB/s.
- **Cause:** Traced with a build that printed each word. Each node hears `Unfed(2)`, so it is unfed by 1, and after `FAINT_TIME` it says 2 again (`readiness/word.rs`).
  The half second in which it says 1 should make the other say 0, and so end the ring. It is said only once. On a slow line it arrives together with the 2 that follows it, and a tick goes by the last word alone.
  A trial then found that the 1 counts only after a cover, and the 2 at once. So the 2 cancelled it even if they came apart.
- **Fix:** The trial's: a 2 that follows a 1 waits as long as that had to.
- **Test:** `protocol: a_ring_on_slow_paths_does_not_keep_itself_unfed`. In the trial, rings of three and five showed it, and pairs did not. The two worlds have not been run again.
