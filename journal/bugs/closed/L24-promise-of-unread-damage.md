# L24: a peer promised to keep what it had only damaged copies of

- **State:** fixed. A peer promises only a pool of which it has just read every record. So one that is too large for that [gets no all-clear](T77-large-pool-gets-no-all-clear.md).
- **How it showed:** 20 of a peer's 100 records were damaged, and nothing had read them. A node that was stopped got that peer's promise, and gave its all-clear. With its pool the only sound copies went.
- **Cause:** Comparisons go by the index, and the promise waited only for a sync. The scrub comes round once in half a `ttl`, and never to the segment that is being written.
- **Fix:** After the sync, the peer reads every segment, on up to four threads, and checks that their files still have their names. If it has not begun the last within 3 s, it promises nothing.
  Damage is reported as ever, so it is fetched again while the other node is still there, and no promise is given for 5 s.
- **Test:** The case `all_clear_from_a_peer_with_unread_damage`; the store's `reading_the_newest_records_finds_damage_that_nothing_has_met`, `so_does_reading_those_of_a_large_pool` and `what_there_is_no_time_to_read_is_not_vouched_for`.
- **Cost:** T77. Each peer of a node that stops reads its pool, unless that is over 8 GiB. It then rests nine times as long as its threads took, up to a minute, so strangers who keep asking get a tenth of one thread, or a fifth.
  What it found stands during the first 5 s of that rest, and [never for what has come since](L54-reading-stands-for-later-records.md). Damage in those seconds is like damage just after the promise, which no reading can foresee.
- **Why nothing less will do:** Take two runs that differ only in that one record rots after the peer last read it. The peer acts alike in both until it reads that record again. So it is right in both only if it reads every record, or does not promise.
- **Attacked:** A peer with over 100 MB, on a busy machine, answered every batch within 5 ms while it read, and the stops took 0.3 to 2.4 s. A reading that a pause or a hanging disk drew out would have stood for minutes, so that is now at most 5 s (`a_reading_that_has_hung_does_not_stand_for_minutes`).
- **Beneath the cache:** The reading saw only the system's cache, which may be sound where the device is not. It now drops that first (`it_goes_past_the_systems_cache_but_not_as_often_as_anyone_asks`). Once it has ended well it is not done again for a minute.
- **Failed attempts:** Reading only the newest 64 MiB, and then also as much more as 750 ms allowed. Both promised what had not been read. The second kept two findings, and what passed from the newest to the older while one stood was read by neither.
