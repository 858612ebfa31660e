# W138: a node whose clock was refuted told followers that they were overdue

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Its clock jumped 3 h, and nothing expired. `watch` and `ledger.py` warned all the same.
- **Cause:** Checkpoints were dated and judged by the system's clock.
- **Fix:** They go by the time by which the node expires, if the clock is further from that than it may be.
- **Test:** The case `overdue_by_a_refuted_clock`; `but_not_by_a_clock_that_has_jumped_and_expires_nothing`.
- **Cost:** None.
