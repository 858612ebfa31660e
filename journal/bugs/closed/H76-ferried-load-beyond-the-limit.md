# H76: a full node lets 6 MiB wait for one peer, where 1 MiB is promised

- **State:** fixed by [circuits](../../decisions/circuits.md). What a full node carries for a peer takes at most 1 MiB, of which under 320 KiB is in the link's own queue and counts there too. The tests are `circuits::a_carrier_takes_no_more_than_a_megabyte_for_a_peer_that_does_not_read` and `node: no_more_than_a_megabyte_waits_for_a_peer_though_it_is_carried_for_another`. The rest of this page is of the ferry.
- **Found by:** the review of the promises.
- **How it showed:** By reading, and in a test of the link. A full node counts a ferried load of up to 4 MiB apart from a link's megabyte, with a megabyte to spare.
  Its peers can also have it send 4 MiB of forged orphans in a round trip, where that was 320 KiB. Only two such loads are on their way at a time, and the bound for all inbound links together is kept.
- **Cause:** One load is on its way at a time, and takes a round trip to each end. The peak over lines of 200 ms then needs loads of megabytes. The giver sends one as fast as it can, and the full node has no pool to keep it in.
- **Tried:** Nothing was built. Loads of under 1 MiB bring back N45, in which payments never arrive. Leaving out what does not fit would do the same whenever the giver's line is the faster.
  Keeping both takes several small loads on their way, and credit from the taker's link, as [the carrier](../../decisions/full-node-as-carrier.md) would need too.
- **Test:** `node: no_more_than_a_megabyte_should_wait_for_a_peer_though_it_is_ferried` is expected to fail.
