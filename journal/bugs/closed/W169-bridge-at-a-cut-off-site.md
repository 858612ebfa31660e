# W169: the payments of a site that was cut off with its bridge all came back as second transactions

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** After a cut of 75 s, the legacy link was back 2 s before the other, and 200 of 200 were doubled.
- **Cause:** [W137's wait](W137-healed-payments-come-back-doubled.md) counted the cut as time in which they had spread.
- **Fix:** It counts from when the node was last seen to be behind, or started. Restarts undid two earlier forms ([W183](W183-site-that-comes-back-doubles.md)).
- **Test:** The cases `cut_off_site_with_a_bridge_doubles` and `restart_of_a_cut_off_site_doubles`; `bridge: the_time_for_which_its_node_was_cut_off_does_not_count_as_that`.
- **Cost:** Up to 15 s. If the node stays cut off for longer, they still cross, and may be doubled, as any payment that is over a minute late.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
