# T1484: a loss that has long expired is doubted for another lifetime

- **Kind:** `not_ready` without need
- **Summary:** A node that was killed, has lost the end of its newest segment and was down for a lifetime refuses digests and 404s of its downtime's stamps, if its earlier peers are gone.
- **State:** open, and no fix has been tried. 0.3.0 answers in 3 s. It came with [the doubt about losses without IDs](../../decisions/losses-without-ids.md).
- **Found by:** a test of the fixes to losses and to the rules of time.
- **Cause:** By reading. The loss is bounded by the time of the start, and not by that of the last run.
- **To try:** Bound it by the last record's time and its margins, unless that may be stale.
- **Test:** The case `loss_that_has_long_expired_stops_digests_of_new_stamps`.
