# W139: under a steady load the scrub took a whole `ttl`

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** Most damaged segments expired unreported, though damage is to be found within half a `ttl`.
- **Cause:** It read twice as fast as the log grew, and chased its end.
- **Fix:** Each segment is due half a `ttl` after it has ended or was last read. The scrub goes at the lowest even pace at which none is late.
- **Test:** The case `scrub_takes_a_whole_ttl_under_load`; the store's `damage_is_found_within_the_period_though_the_log_keeps_growing`.
- **Cost:** None: it reads about as much as it did.
