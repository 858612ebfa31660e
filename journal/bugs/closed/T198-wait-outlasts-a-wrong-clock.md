# T198: a wait of 30 s lasted for as long as the clock had been ahead

- **State:** fixed.
- **Found by:** The story `tumult` on more seeds than CI runs. Seed 8 failed on `16d6c9c3`.
- **How it showed:** A peer left while the node's clock was three hours ahead. With the clock put right, the node went on refusing 404s and digests.
- **Cause:** The wait for a peer that had not said what it holds ends at a time of day, so that it outlasts a restart.
- **Fix:** It ends at most 30 s from the present.
- **Test:** `evidence::a_wait_that_began_by_a_clock_that_was_ahead_is_no_longer_for_that`.
- **Cost:** None.
