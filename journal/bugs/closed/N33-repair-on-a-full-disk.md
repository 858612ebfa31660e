# N33: on a nearly full disk, a repair waited for room that partial files had

- **State:** fixed. Partial files, holes and leases are gone: see the end.
- **How it showed:** A real node had 1 MB to spare on a disk that was smaller than `--max-pool-size`, and a page of each segment was zeroed. It mended two, and kept their files as partial.
  After 90 s it still lacked 44 payments that its peer held, and was not ready.
- **Cause:** Those files gave up their room only if the pool was near its size or the writer had failed. A node that cannot read its segments takes nothing, so the writer never found the disk full.
- **Fix:** They are also hollowed when a job of the compactor stalls. The same node then had everything in 15 s.
  Without holes they are removed, once [a lease has shown](L15-removed-while-being-copied-back.md) that nobody has them open for writing.
- **Test:** `what_is_set_aside_gives_way_to_a_repair_that_finds_the_disk_full`, and `so_it_should_if_the_file_system_has_no_holes`.
- **A file that was cut short** is [no longer copied](L15-removed-while-being-copied-back.md), so its repair needs room only for an index.
- **On any file system,** a full pool can exceed `--max-pool-size` for a while by what is being copied: a segment that is rewritten, or a file that is salvaged. Nothing was tried for that.
- **Still open:** With neither holes nor leases, a file can give up its room only by going, and nothing tells it from a copy that has paused. To lose that would be worse, so the repair waits for expiry or for the operator to make room.
  For the same reason, a full pool without leases keeps what is not intact of its damaged files, or all of them if it has no holes, and fetches that much less until they are too old. NFS 4 can report every file as open, to the same effect.
  With every segment of a real pool of 16 MiB damaged, it took 27 MB on ramfs, which has neither, and lacked 130 of 6,550 after 75 s. On ext4, with half of each file garbled and another user as its owner, it stayed within its size and lacked 2,265. Before the leases that was mended in 10 s.
  `and_if_it_has_no_leases_either` and `nor_should_it_if_the_file_system_has_neither_holes_nor_leases` are expected to fail. Nothing more was tried.
- **Attacked:** Before the leases, eight real nodes had about 2 MB to spare, a zeroed page in each segment, and a copy of payments that nobody else held paused in the pool. Four were also killed six times. Repairs stalled in each, all was mended within 9 s, and the copy lost nothing. The test fails without the fix.
  With the leases nothing was lost either. But in three of the eight the open copy kept the room that a repair needed, which waited until 5 s after that was closed.
- **The second fix:** A damaged file was kept only in case it was a copy. Now that [only the node writes in its pool](../../decisions/only-the-node-writes.md), it goes once it is mended, on any file system.
  A salvage is counted against `--max-pool-size` before each step, and waits if it does not fit. A rewrite waits if files in quarantine have taken its room.
  The tests are `damage_in_every_segment_neither_takes_a_full_pool_beyond_its_size_nor_keeps_it_full`, which holds the peak to the size itself where its predecessor allowed a 32nd more, `a_disk_with_room_for_one_more_segment_is_enough_to_mend_them_all`, `nor_does_their_salvage`, and the case `cut_and_damaged_segment_takes_its_room_twice`.
- **Cost:** With several unreadable files in a full pool, what is salvaged comes back only as expiry makes room, and the node answers 503 for what it lacks meanwhile.
