# L24: a peer promised to keep what it had only damaged copies of

- **State:** fixed for all that a peer can read in 750 ms, which is at least its newest 64 MiB. For the rest no fix is possible: see below.
- **How it showed:** 20 of a peer's 100 records were damaged, and nothing had read them. A node that was stopped got that peer's promise, and gave its all-clear. With its pool the only sound copies went.
- **Cause:** Comparisons go by the index, and the promise waited only for a sync. The scrub comes round once in half a `ttl`, and never to the segment that is being written.
- **Fix:** After the sync, the peer reads its newest segments, to at least 64 MiB, and checks that their files still have their names. Damage is reported as ever, so it is fetched again while the other node is still there, and no promise is given for 5 s.
- **Test:** The case `all_clear_from_a_peer_with_unread_damage`; the store's `reading_the_newest_records_finds_damage_that_nothing_has_met`. `so_does_reading_those_of_a_large_pool` shows what is left.
- **Cost:** Each peer of a node that stops reads up to 128 MiB, on another thread. What it found stands for nine times as long as that took, up to 5 s, so strangers who keep asking get a tenth of one thread. If a disk is too slow for that, the stop warns.
- **What no fix can do:** Take two runs that differ only in that one record rots after the peer last read it. The peer acts alike in both until it reads that record again. So it is right in both only if it reads every record within the stop, or never promises.
  A full pool of 20 GB cannot be read in 5 s, and if no large pool could be handed over, no busy node could be retired. Even a whole reading would leave the moment after it.
  Nor can the reading be aimed better. The scrub's word is only an earlier reading. That few nodes hold a record is known to nobody, but for those that are new to the peer, and those are its newest, whatever their stamps.
  What is older has had the longest to spread, and is lost only if every other node's copy is damaged within one pass of the scrub.
- **Attacked:** A peer with over 100 MB, on a busy machine, answered every batch within 5 ms while it read, and the stops took 0.3 to 2.4 s. A reading that a pause or a hanging disk drew out would have stood for minutes, so that is now at most 5 s (`a_reading_that_has_hung_does_not_stand_for_minutes`).
- **Beneath the cache:** The reading saw only the system's cache, which may be sound where the device is not. It now drops that first (`it_goes_past_the_systems_cache_but_not_as_often_as_anyone_asks`). That costs up to 128 MiB from the device, so once it has ended well it is not done again for a minute.
- **The attempt that was left:** The reading stopped at 64 MiB, however fast the disk. It now goes on to older segments for 750 ms, so a pool of some hundred MB is read whole (`so_does_reading_a_larger_pool_if_there_is_time`).
  A stop beside larger pools takes up to that much longer, and strangers who keep asking get an eighth of a thread more.
- **Why a large pool is still promised:** To refuse would end every all-clear at the peak, and have each restart wait 4 s and warn. It would not end the loss. The scrub has read each finished segment within half a `ttl`,
  and a payment has up to a whole `ttl` to live after the all-clear, in which the same rot of every other copy takes it just the same. An operator who wants no such risk [sets the pool aside](../docs/runbook.md#without-that-proof).
