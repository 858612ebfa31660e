# W181: a boot with the clock behind revived what had expired, if the boot before was under 10 s ago

- **State:** fixed by [the clock rules](../../decisions/clock-rules.md). A node that has never had a peer counts no reboot's downtime, so nothing is hidden that could come back (`a_node_that_has_never_had_a_peer_counts_no_downtime_until_one_confirms_it`).
- **State at `c1710f9c`, which the rest describes:** fixed, but for a node that has never had a peer. It was left of [W175](W175-boot-in-1970-revives.md).
- **Found by:** the attack on the fixes of the clocks.
- **How it showed:** After two power cuts, the node served again what had expired in the first downtime. It was not ready meanwhile.
- **Cause:** Beside such a clock, hiding went no further than the reckoning. The short run had not yet taken its seed's word for confirmation, so that was still the time from before the downtime.
- **Fix:** While the wall clock is behind even the reckoning, hiding stays as far as it had come, in this run or the last, as far as peers say or have said that it is that late. Deleting is unchanged.
- **Test:** The case `second_boot_in_1970_revives`; `protocol: nor_does_one_just_after_another_boot_nor_a_step_back_then`.
- **Cost:** None.
- **Still open:** Without any peer's word, a long downtime looks the same as a boot with the clock ahead. The first form kept hiding there too, and so denied living payments (the case `boot_in_1970_keeps_denying`). To serve what has expired is the lesser harm. `nor_should_it_at_a_node_that_has_never_had_a_peer` is expected to fail.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
