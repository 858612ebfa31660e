# T223: circuits closed while a full node kept getting a little room

- **State:** fixed.
- **Found by:** Testing of delivery.
- **How it showed:** Where a full node's segments expired about once a second, p99 across it was 19 to 24 s.
- **Cause:** It stayed a carrier only by being full for an unbroken second.
- **Fix:** Once it is a carrier, any moment of being full keeps it so. p99 is 2.8 s.
- **Test:** `busy::pulled::circuits_last_though_it_is_never_full_for_a_whole_second`, and the case `circuits_close_while_a_full_node_flickers`.
- **Cost:** None was seen. To become a carrier still takes an unbroken second.
