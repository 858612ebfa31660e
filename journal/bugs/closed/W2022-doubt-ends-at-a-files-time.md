# W2022: the doubt about a replaced pool ends too early

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A machine came up without its pool, and with its clock 30 minutes behind. It denied 100 of 100 payments, with the mark in place. So did a node that started afresh, for a stamp 3 minutes ahead.
- **Cause:** The doubt reached to the time of the mark or of the move, plus one `max-clock-error`. That time is a wrong clock's, and a stamp can be ahead by two such errors.
- **Fix:** `pool-replaced` has the bound that damage already used, which also goes by the last run's record.
- **Test:** The cases `stale_clock_at_a_vanished_pool_denies` and `starting_afresh_denies_a_stamp_far_ahead`.
- **Cost:** The doubt covers two more minutes of stamps.
