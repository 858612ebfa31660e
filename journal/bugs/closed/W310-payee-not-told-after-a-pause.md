# W310: a payee was not told of a payment that expired during a pause

- **State:** fixed.
- **Found by:** testing against a record of clients' requests.
- **How it showed:** A late payment expired while its node was paused. About half of the followers with `key=` got neither it nor `overdue`.
- **Cause:** A feed looked for misses before expiry had caught up, and those with a key left out the second look.
- **Fix:** That is left out only if the watcher has done the reading, and nothing that it found has expired.
- **Test:** The case `payee_is_not_told_what_expired_during_a_pause`.
- **Cost:** One more look at the index for each search.
