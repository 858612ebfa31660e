# W89: pages that were read from two nodes in turn never got past the first

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Behind a round-robin load balancer, `ledger.py` booked 1,000 of a burst of 10,000, and fetched that page again until the rest had expired.
- **Cause:** Until a follower has read to the end of a node's log, its progress is only a position in that log, which the next node threw away.
- **Fix:** A cursor that keeps moving carries its last place at each of up to 16 nodes (`node/src/api/bookmarks.rs`). Each goes on from its own, so every page makes progress that lasts. They are dropped once the follower has settled at one node. Giving the ranges in order of stamps would not do, since one slice can hold more than a page.
  `ledger.py` also no longer waits at, or rests after, each node that a balancer gives it, since one of those may be cut off.
- **Test:** `pages_get_on_though_each_is_from_another_node_and_skip_nothing`, and the case `pages_behind_a_balancer_never_get_on`.
- **Cost:** Behind a balancer of *n* nodes a new payment may be given *n* times, and a cursor is 35 characters longer for each. Earlier releases refuse such a cursor with 400. A single move makes none, and our followers then send it without that part (`a_single_move_gives_a_cursor_that_earlier_releases_take`, `an_earlier_release_is_given_a_cursor_without_its_bookmarks`).
