# W374: a start with a clock that was ahead ended the doubt about an earlier pool

- **State:** fixed. It was a hole in the fixes of [W348](W348-lone-node-denies-while-starting-afresh.md) and [W349](W349-vanished-pool.md).
- **Found by:** testing of the latter.
- **How it showed:** A node whose pool had vanished was started with its clock ahead, which was then put right. It gave a digest without the old pool's payments, and a network of one gave 404s too.
- **Cause:** The start left out any earlier pool that had expired by the wall clock, and nothing looked again.
- **Fix:** Each is kept in mind, and its expiry is judged at every tick (`state/set_aside.rs`).
- **Test:** The case `start_with_a_clock_ahead_forgets_a_vanished_pool`.
- **Cost:** The node looks for an expired pool's folder too, 50 times a second, until that is removed.
