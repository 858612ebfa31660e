# W311: a follower that started from a time was not warned of what had expired since

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** `watch --from MS` and `ledger.py --from MS` left out a payment that was admitted after that time, and said nothing.
- **Cause:** A feed without a cursor was answerable only for what expired from then on, whatever its `from`.
- **Fix:** It first looks whether anything that was admitted since that time has expired (`Lookout::look_back`).
- **Test:** `node: so_is_one_that_begins_at_a_time_since_which_something_has_come_and_expired`, and the case `follower_from_a_time_is_not_warned_of_what_expired`.
- **Cost:** `from=0` is now warned at any node where something has ever expired. To read what there is, leave `from` out.
- **Not built:** To date the first checkpoint by `from`. One that is over a `ttl` old counts as overdue by itself, so a new node's followers would have been warned in vain.
