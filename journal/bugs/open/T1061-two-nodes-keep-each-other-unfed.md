# T1061: two nodes that dial only each other can refuse digests for good

- **Kind:** `not_ready` without need
- **Summary:** After a heal over a slow line, two nodes whose only outbound peer is the other can both refuse digests for good, though they hold the same. Each says that its outbound peers are behind.
- **State:** open. 0.2.1 has it too. No answer is wrong.
- **How it showed:** In the world 4100017 of the random search on real nodes: in 6 of 18 runs, and in one of two on 0.2.1. The pair is cut for 30 s, and heals at 100 kB/s. World 4100448 ended the same way, with no fault but a line of 50 kB/s.
- **Cause:** Traced with a build that printed each word. Each node hears `Unfed(2)`, so it is unfed by 1, and after `FAINT_TIME` it says 2 again (`readiness/word.rs`).
  The half second in which it says 1 should make the other say 0, and so end the ring. It is said only once. On a slow line it arrives together with the 2 that follows it, and a tick goes by the last word alone.
- **Not tried:** To repeat the 1 every few seconds, or to go by the least word since the last tick.
- **Test:** None in this repository.
