# W11: a stranger that was first to tell the time revived expired transactions

- **State:** fixed.
- **How it showed:** After a downtime, an inbound peer said that it was 1970. The node served what had expired, and went on after an honest peer had confirmed its clock.
- **Cause:** A refutation moved the believed time back for good, and the stranger's vote then kept the reckoning from moving it on.
- **Fix:** Inbound peers alone bring nothing back while the node's dials are under way, for 10 s at most. Once most outbound peers confirm the clock that it started with, it believes that again.
- **Test:** `a_stranger_that_is_first_to_tell_the_time_revives_nothing`, and the story after it.
- **Cost:** A node whose clock is ahead, and whose dials hang, shows its pool that much later. It denies nothing meanwhile. A node that has only inbound peers still believes them if they all agree: it cannot tell that from a clock that is wrong.
