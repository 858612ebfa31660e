# N474: expired strays kept living ones off their list

- **State:** fixed.
- **Found by:** reading.
- **How it would show:** A full node that has been cut off for over a `ttl` has 16,384 expired submissions on its list of strays. It announces no later one again, and records none for its next run. Only its peers' passes find those.
- **Cause:** Only a comparison that agreed emptied the list, and a full node has none.
- **Fix:** Expiry takes them off both lists, and out of `unbroadcast`.
- **Test:** `a_stray_that_has_expired_leaves_the_list_and_is_no_longer_unbroadcast`.
