# N98: a short outage of the bridges lost the payment of a slow clock

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** The bridges were down for a quarter of a `ttl`, and a payer's clock was a third of one behind. Its payment never crossed, and the child crossed without it.
- **Cause:** The guide allows each of the two half a `ttl`, and the bridge allowed that for their sum. The limit dated from stamps that were moved towards the present, when a late crossing lengthened a payment's life.
- **Fix:** A payment crosses until its envelope expires. See [the decision](../../decisions/bridging-old-payments.md).
- **Test:** `an_outage_and_a_slow_clock_have_an_hour_each`, and the cases `short_outage_of_bridges_loses_a_slow_clocks_payment` and `bridge_chases_the_edge_of_expiry`.
- **Failed attempt:** The first form passed every test, but carried at most 634 of a backlog of 900,000 that was expiring. Each batch expired on its way, the bridge paused for a second, and the next batch was at the edge again. It had allowed for that, but not for the time that wrapping took. It now never pauses for an envelope that would not outlive the pause, and that backlog crosses in 40 s.
- **Cost:** A payment that is over half a `ttl` old waits 15 to 30 s, with its descendants. A first start has twice as much to carry. If the outage and the clock's error add up to over 116 minutes, a payment whose parent neither pool has may still be passed over ([W298](W298-bridges-cut-a-chain-at-different-links.md)).
