# W108: a restart after a small step back of the clock revived what had expired, and replayed the pool

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** A node's clock was set back by 20 s, and it was restarted cleanly. It served a payment that had been gone, and gave its whole pool to a follower that had begun with `from=now`.
- **Cause:** In a run, hiding does not follow a clock that wanders back within the error that is allowed. A start forgot how far hiding had come. A cursor starts anew if anything that it passed over comes back.
- **Fix:** That time is kept with the other evidence, within a second of such a step, and a start applies the same rule to it.
- **Test:** The case `restart_after_a_step_back_revives_and_replays`, and `protocol: a_restart_after_a_small_step_back_revives_nothing`.
- **Cost:** None. If the node is killed and its clock is set back while it is down, the record may be a quarter of `max-clock-error` old, and so much can still come back for a moment.
