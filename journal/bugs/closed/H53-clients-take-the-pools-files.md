# H53: at a limit of 1,024 files, idle clients left the pool too few

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** With 550 segments, as a full pool has, and 508 quiet clients, newcomers got no answer and a repeat was `busy`.
- **Cause:** Clients had to leave a fixed 512 files, whatever the pool and the links needed.
- **Fix:** Each second the API works out what they need, from the segments that there are and the links that there may be, and closes the quietest connections if it has too many.
- **Test:** The case `low_limit_of_files_leaves_the_pool_too_few`; `clients_give_way_to_a_pool_that_needs_more_files`.
- **Cost:** Under such a limit, a listener with a full pool has room for about 110 connections and as many waiters.
