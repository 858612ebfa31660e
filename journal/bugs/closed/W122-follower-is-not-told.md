# W122: a follower is not always told that payments have expired unread

- **State:** fixed. Before the fix of W88 it was never told.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** One was stopped during its first reading of a pool, and came back after over a `ttl`. Another was away for less than that, while a heal brought old payments that then expired. Neither warned.
- **Cause:** `overdue` goes by the age of the cursor's checkpoint. The first has none, and the second's is young.
- **Fix:** The node also asks its pool whether anything that lies ahead of the cursor has expired since the follower began (`node/src/api/overdue.rs`). It does so as a feed opens, and around each of its steps.
  The index tells that of what is still in the files. Of what has been cleared away, the name of one empty file keeps the greatest position, time of admission and stamp.
  A follower that has no checkpoint yet gets an empty one, which dates it. For one that comes from another node and has been away, what lies ahead is what was admitted since.
- **Test:** The case `follower_is_not_told_what_expired`, also with `--heal`; the node's `so_is_one_that_was_away_for_less_if_something_ahead_of_it_has_expired_and_no_other`; the store's `the_pool_tells_exactly_behind_which_places_something_has_expired`.
- **Cost:** A follower's first cursors are 50 characters longer. The warning says "may": it also comes for another key's payment, or for one that the follower had from another node.
  One that begins at the start of a pool is not told of what expires in its first 64th of a `ttl`, or 2 s, since it begins with what is expiring.
