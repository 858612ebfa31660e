# W28: a feed's `from=MS` in the future was forgotten on resuming

- **State:** fixed.
- **How it showed:** The second page, or a stream that was resumed from a heartbeat, gave what was admitted before that time.
- **Cause:** Only the open feed knew the time. Its cursor did not.
- **Fix:** The cursor carries the time until an admission has reached it. Another node ignores that, since its order of admission is its own.
- **Test:** `a_time_that_has_yet_to_come_is_not_forgotten_on_resuming`.
- **Cost:** A node of 0.1.0 calls such a cursor `invalid`. No other cursor has changed.
- **Attacked:** The time was written behind a `_`, which [N22](N22-lost-parent-holds-up-the-rest.md)'s cursors had in them too. So a follower that had passed over a lost parent's descendants got `invalid` for its own cursor.
  That is mended there. Pages that were resumed across stops and kills, until the time had come, gave just what was admitted from then on.
