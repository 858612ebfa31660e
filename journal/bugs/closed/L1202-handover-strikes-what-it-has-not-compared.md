# L1202: a clean stop struck undelivered payments from the pledge

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A peer came back near the end of a `ttl` with its clock 9 s ahead, and the node was restarted. About 50 of 190 payments reached nobody, and made no letter.
- **Cause:** The handover leaves out up to `max-clock-error` and 2 s. The driver struck off all but the last 3 s.
- **Fix:** The handover has no rule of its own any more. Any comparison strikes just the ranges that it has found the peer to hold.
- **Test:** The case `stop_beside_a_clock_ahead_loses_payments_unseen`.
- **Cost:** A stop waits for its peers' syncs, for a second at most, and 0.3 s for its own.
