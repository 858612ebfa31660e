# W139: while the pool grew, the scrub was late

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** With a `ttl` of 40 s, damage in an early segment was found after 30 s, where half a `ttl` is promised. At first most seemed never to be found, but that was the log's limit of five such lines a minute.
- **Cause:** Its pace went by the size of the pool, and it began again only at the end of the log. While the pool was small, that end moved faster.
- **Fix:** Each segment is due half a `ttl` after it has ended or was last read. The scrub goes at the lowest even pace at which none is late.
- **Test:** The case `scrub_is_late_while_the_pool_grows`; the store's `damage_is_found_within_the_period_though_the_log_keeps_growing`.
- **Cost:** None: it reads about as much as it did.
