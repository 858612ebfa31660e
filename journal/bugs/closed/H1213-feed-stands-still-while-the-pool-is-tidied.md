# H1213: after damage the feed stood still for as long as the compactor had jobs

- **State:** fixed.
- **Found by:** following up a lead of an earlier test.
- **How it showed:** With a pool of 16 MiB, syncs of 90 ms and a damaged `roll`, the feed gave no line for 59 s.
- **Cause:** Streams wait for the check of ancestry, which got its turn only once no job was left. Expiry brought jobs as fast as they were done.
- **Fix:** Jobs take turns of half a second with the check, the scrub and the salvage.
- **Test:** The case `damaged_roll_stops_the_feed_while_the_pool_is_tidied`.
